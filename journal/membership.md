# Membership: which connections exist

## Problem

4,000 tablets are configured with the same one or two seeds, but should spread over 60 relays and survive the loss of
a third of them. With no relay, 1,000 peers should form one graph of bounded degree. Advertised addresses may be
unreachable, and tablets accept no connections.

Unless a section says otherwise, figures are from the overlay's own tests: one process, real TCP and TLS through a proxy on loopback, no sync
traffic, a shared 32-core machine. Variants ran alternately, three times each, with a 15 s timeout. Times start when
the last node has started or the fault is applied.

    go test ./internal/overlay -v -run TestTabletsSpread -relays 60 -tablets 1000   # See overload.md for a later delay in shedding.
    go test ./internal/overlay -v -run TestPeersFormBounded -tablets 1000
    go test ./internal/overlay -v -run TestPeersRejoin -tablets 500

Timeouts, keepalives and the split into `topology` and `tree` are in [liveness.md](liveness.md).

## Spreading tablets

1,000 tablets, 60 relays, one seed. The mean is 16.7 followers. Balanced means that every tablet has exactly two relays
and that no relay has more than 22 followers or 22 standbys.

| Variant | Balanced after | Followers per relay | Connections opened per tablet |
|---|---|---|---|
| Tablets choose a standby, relays never shed | not in 15 s | 0 to 1,000 | 2.0 |
| Relays shed, tablets take the cheapest relay | not in 15 s | 8 to 22, 8 to 37, 7 to 33 | 6.1, 6.0, 6.0 |
| **Relays shed, tablets draw with weight 1/cost** | 1.0, 1.0, 1.1 s | 10 to 22, 12 to 22, 11 to 21 | 3.3, 3.4, 3.5 |

Shedding by itself is what empties the seed. The random draw by itself nearly halves the connections: with the cheapest
relay, all tablets that hold the same list pick the same one, which then sheds them again. After 20 of the 60 relays
stop, the chosen design is balanced again in 4.2, 5.5 and 4.4 s, at 1.1 to 1.2 more connections per tablet.

The relay decides who moves, because it knows its exact excess and a tablet only has a stale list. Followers and
standbys are balanced separately, or a second seed would be everybody's standby. A tablet obeys six requests and then
one per ten minutes: a relay that tablets cannot reach lowers the mean for ever and would cause endless moves.

Considered and not built: rendezvous hashing. It needs no load reports, but ignores distance and unreachable relays.

## Peers without a relay

Each peer dials three random others from samples of 16 addresses, and a node above ten links retires random ones. It
spares a peer that reports fewer than three links, so the bound gives way before anybody is cut off. From one seed,
1,000 peers were one graph with a greatest degree of 10 after 0.45 to 0.52 s, and the breadth-first depth was 5 or 6.

A partition is the hard case: each side replaces its lost links and then has no reason to dial. 500 peers, split in half:

| Variant | One graph again after |
|---|---|
| Dial only when short of links, plus one random edge a minute | 0.04 s, not in 15 s, not in 15 s |
| **Also redial every lost neighbour, whatever the degree** | 3, 21, 3 ms |

The test refuses connections instead of dropping packets, so a real partition adds up to one connect timeout (5 s) and
one backoff. Lost neighbours are told from deliberately closed ones by a goodbye message.

## One connection per pair

"The lower name's dial wins" alone is wrong: a restarted node with the higher name would be refused until its old,
half-open connection timed out. "The newest wins" alone lets simultaneous dials close each other. So a dialler that
already has a link drops the new one before it says hello, and each hello carries a process incarnation and a counter.
The link that the peer admitted last wins, and names decide only while our own dial is unanswered. The hello
follows the TLS Finished message without waiting, so it adds no round trip.

## With real processes

Single runs of `dagkv serve` on loopback in one network namespace, one seed, on the same machine. Each time is from one
write, made right after the event, until all running nodes have the same heads; it includes polling every node in turn.

| Fleet | Event | Time |
|---|---|---|
| 6 relays, 90 tablets | None; 10 to 19 followers per relay | 0.24 s |
| | Two relays are killed, the seed among them | 0.34 s |
| | A third is paused, so its connections go silent | 5.3 s |
| | All are killed, a tablet restarts, one relay that is no seed returns | 1.6 s |
| 120 tablets | None; degrees 3 to 10 | 0.48 s |
| | 40 are killed, the seed among them | 0.86 s |
| 8 tablets, mDNS only, no gateway | None; all had joined 2.6 s after their start | 0.60 s |

## A seed that only a tablet knows

Two of 20,000 simulated fleets stayed split for good. One relay had no seed of its own and was the seed of one tablet. It was down
while that tablet found two other relays, and those had never met it, or had lost their disks. A tablet with two relays dials no third.

| Option | Verdict |
|---|---|
| The tablet redials a lost seed until it has reached it | Not built. Each tablet would wake its radio for as long as the seed is down. It also misses a seed that the tablet has left on purpose, and that the relays forget later. |
| The tablet dials each seed that its relay's member list lacks | Not built. That list costs 2 kB and is up to 15 minutes old, and the dials cost the same. |
| The tablet sends its own member list, with its seeds, to each relay that it connects to | Built. It is an existing message, with about 40 bytes for each relay. Relays already redial every relay that they know, and one that loses its disk is told again at the reconnect. |

The tablet names the address that the seed has advertised, if it knows one, so that relays do not connect through a proxy that is meant for tablets.
The price is that a retired relay is dialled by the others for as long as a tablet is configured with it.

## Wrong guesses

- **Doubling the interval between member requests would be cheap enough.** Between about 20 and 50 s after its start an
  idle tablet with 6 relays used a median of 44 B/s, sync keepalives included, and the list grows with the relay count.
  A tablet that has both its relays now skips to about one request in 11 minutes: 32 B/s.
- **The mDNS library's client would do.** It joins the multicast group on the default interface, which fails with
  "no such device" when there is no default route. That is a plausible state for a site without an uplink, and the
  namespace test hit it at once. Its responder stays; the one-shot query is ours, per interface.
- **Periodic member requests would be enough for peers to learn of a returning relay.** In the test that took 25 s.
  A peer now asks as soon as a neighbour reports a relay: 1.8 s for the same test.
- **A failure that said "a tablet received an inbound connection"** appeared in 3 of 24 runs on two cores. The harness
  freed proxy ports while other nodes still redialled them, and parallel tests reused those ports. With the ports held
  until all nodes stop, it appeared in 0 of 60.
