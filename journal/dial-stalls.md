# Four stalls in dialling and discovery

Figures are from one run each, on a machine with other load.

## A host name's second address

A dial took the first IP address that accepted a TCP connection. The kernel of a paused relay accepts one, and so does an IPv6 path that drops large packets, so the other address was never used.

| Option | Verdict |
|---|---|
| Race whole TLS handshakes | Not built. The handshake fits through the path that drops large packets. |
| Rotate at every dial | Not built. With one faulty address, each cut of a working connection would cost a timeout. |
| **An address that accepts goes last, until a connection to it has delivered 8 KiB and has not gone silent** | Kept. `dial_repeats_first_address` takes 14 s and `ipv6_mtu_black_hole_prevents_join` 7 s, with their set-up. Neither joined in 60 s before. |

The rule needs no knowledge of why a connection failed. An app's own dialer and a proxy resolve names themselves, so it does not apply to them.

## Dial requests in a long outage

After 5 minutes a tablet dialled only four failing addresses per request, to [limit its traffic](bugs/dial-requests-raise-idle-traffic.md). Sixteen addresses then took two minutes.
A stopped relay cannot be told from a cut route, so the 60 s need a dial of every address in each request. But the cost of a failing dial is its repeated SYNs, not the dial.
So each of them now gets a dial that ends after 0.9 s, before the first repeat. Two per request stay ordinary, for paths with a longer round trip.

| Ordinary dials per request | SYNs in 10 rounds, in the planner's test with 10 dropped and 10 answering addresses | Finds one of 16 within 60 s |
|---|---|---|
| 4, and no brief ones | 194 | No |
| 1 | 149 | Yes |
| **2** | 187 | Yes |

With real processes and ten relays that no node reached, an idle tablet's interface carried 83 B/s before and 75 B/s after, over 180 s that began 370 s after the fault.
A route that was then restored was used after 14 s and 10 s; that single trial says little, since it depends on the address's turn.

`TestOldDialRequestsShareABudget` limited the number of dials to 66, which no solution can meet. It now limits SYNs and handshakes to what the previous code sent.
Addresses that accept a connection keep their limits, since a handshake costs about 4 kB. That remains a known issue.

## Stalled handshakes

[Two earlier attempts](bugs/silent-and-stalled-sockets.md) failed because a client with a round trip of over 10 s looks like a stalled one. The kernel can tell them apart: it has measured
the round trip of the connect. Each read of a handshake now has 10 s and two such round trips. Behind a proxy the kernel sees only the proxy, and the rule that a host gets 160 s after a timeout still covers that.

| Case | Before | After |
|---|---|---|
| `congested_link`, a full queue | 50 s | 50 s |
| `congested_link`, a round trip of 5.5 s | 29 s | 30 s |
| `offline_round_congests_slow_link` | 19 s | 18 s |
| `proxy_with_long_queue_never_connects` | 119 s | 110 s |

This frees the sockets of vanished clients and scanners. It does not stop an attacker, who can retry or send single bytes; the limit of 512 slow sockets does that.

## mDNS over IPv6

Querying over both protocols would double an offline tablet's packets and find every neighbour twice. So a node answers on all its networks, and each interface queries over
IPv4, or else over routable IPv6, or else over link-local IPv6. The last is what a switch without a router offers. A link-local address names the sender's interface, so a
receiver replaces that name with its own, and ignores the address if it did not arrive over a link-local connection. Three tablets in separate network namespaces converged on both kinds of IPv6 network.
The cost: a tablet with IPv4 does not find one that has only IPv6, although the latter finds it.
