# Real links

## Problem

Every figure came through a TCP proxy, which loses no packets and has no congestion control. On packets, at 20 Mbit/s and 100 ms, a catch-up
of 6.2 s took 80 s with 1% loss and 164 s with 3%. Bare TCP with BBR took 6.3 s in both cases.

All figures are medians of three runs of `go -C bench run . links`, unless noted. Ratios are times over bare TCP in the same run. The sweeps ran
on a shared machine at a load of 20 to 60, and docs/performance.md has the final figures from idle ones.

## The link

The kernel here has no netem. A TUN device in a private namespace carries the packets through a queue in Go and back, with translated
addresses, so the nodes keep their loopback listeners and each link has an address of its own. CUBIC is set on the route, because a namespace's
default is limited to the host's `tcp_allowed_congestion_control`. A route's choice overrides a `setsockopt` made before the connect, so the
transport sets BBR on the connected socket. Two real machines agree with the emulation within 8%, except for the first release under jitter, which took 17 s there against 12 s.

## What each change gains

| Sender | 1% loss | 3% loss | 200 ms of jitter |
|---|---|---|---|
| First release: CUBIC, and a window that shrinks at 60 ms of queueing | 12.8 | 26.3 | 1.59 |
| BBR alone | 1.42 | 1.31, one run 3.6 | 1.25 |
| BBR, `TCP_NOTSENT_LOWAT`, window shrinks at 300 ms | | 1.08 | 1.10 |
| The same at 600 ms | 1.03 | 1.03, 1.07 | 1.05, 1.02 |
| The same at 1 s | 1.01 | 1.03 | 1.10 |
| The same with a fixed window of 4 MiB | 1.02 | 1.01 | 1.07 |

A retransmission holds back everything behind it for a round trip or more. The old window took that for a queue, shrank, and idled the link.

## The window stays

The plan was a fixed window that bounds only the receiver's memory, with `TCP_NOTSENT_LOWAT` keeping queues short. That option shortens only the
sender's own socket. A proxy or a modem with large buffers takes the whole window, and every reply waits behind it. This is the time until a relay
confirms a tablet's write during a catch-up at 2 Mbit/s, as p50 and p99 in seconds, from one run each.

| Window | Direct | Behind a TCP proxy | CUBIC into a queue of 2 MB |
|---|---|---|---|
| First release | 0.4, 0.9 | 0.4, 1.0 | 0.4, 0.7 |
| Fixed, without `TCP_NOTSENT_LOWAT` | 2.5, 4.2 | | |
| Fixed | 0.8, 1.5 | 8.2, 16.1 | 1.7, 5.6 |
| Shrinks at 1 s | 0.8, 1.1 | 2.0, 3.6 | 1.7, 3.1 |
| Shrinks at 600 ms: chosen | 0.9, 1.5 | 1.1, 2.1 | 1.2, 1.9 |

So the window remains, as a limit on queueing that TCP does not reach on a direct link. At a round trip of 600 ms with 1% loss, the limit of 600 ms
cost 1.23 against 0.99 for the fixed window, since recovery takes round trips rather than milliseconds. It is now at least three round trips, which
gives 1.11.

A write to the socket takes a sixteenth of the window instead of 128 KiB. That was expected to restore the first release's confirmations, but by
itself it only took them from 0.77 to 0.65 s. During an upload at 1 Mbit/s, it took a relay's write to the tablet from 0.82 to 0.19 s.

## The price

- A confirmation during a catch-up takes about twice as long at 2 Mbit/s and on the traces. The write itself reaches the relay as soon as before.
- The old window yielded to other traffic: beside a CUBIC download it took 19.4 s for 5.6 s of work, and left that download 16.6 Mbit/s. Now
  each gets half, as beside any BBR transfer.
- Another app's small requests take what they take beside bare TCP. That is less than before on a steady link, 109 ms against 173 ms, and more on
  one LTE trace, 294 ms against 179 ms. Without BBR and with a queue of 2 MB it is 457 ms against 201 ms.

Only the trace Verizon-LTE-short was used while choosing. The AT&T and T-Mobile traces were first run on the final code.

## The sender's liveness

At 2 kB/s the catch-up finished, but over 3 or 4 connections and in 52 to 54 s. The logs showed that the sender closed them, not the receiver, which counts
arriving bytes. The receiver's keepalives did not get through on the empty direction; presumably its TCP waited for acknowledgments that were queued behind the data. The
sender now counts TCP's acknowledgments as liveness, on Linux, while at least two segments are in flight with a round trip of 500 ms. A paused process's kernel
acknowledges too, so a sound link must not qualify. That gives one connection and 44 s, as for bare TCP. It seems to cost time behind another upload's queue of 8 s:
nine runs took 126 s (91 to 142), against 105 s (76 to 132) before and about 81 s for bare TCP. The cause was not found. The change stays, because
closing a connection that moves bytes repeats what was in flight.

## Without BBR

Commit 4793d13 stripes the stream over parallel CUBIC connections, in a pair of proxies around the link. Commit c86869b removes it.

| Sender | 1% loss | 3% loss | Own time and the competitor's Mbit/s, clean link |
|---|---|---|---|
| One CUBIC connection | 8.3, on half the backlog | | 2.9, 16.0 |
| 4 connections | 2.6 | 8.0 | 1.8, 14.5 |
| 8 connections | 1.3 | 5.5 | 1.5, 13.2 |
| One BBR connection | 1.03 | 1.04 | 1.0, 10.5 |

Stripes are several times as fast as one CUBIC connection, and yet no count meets the target of 1.15. They are not in the product, for these reasons.

- Only the sender's algorithm matters, and catch-ups come from relays. Those run Linux, where the unit file loads BBR.
- A tablet without BBR, such as an iPad, only uploads its own writes. A day's share of the fleet's peak rate is 5,400 writes, 1.6 MB at 300 B each,
  which is about 10 s at CUBIC's 1.3 Mbit/s.
- Each stripe needs a handshake, a NAT mapping and a slot on the relay, and the silent loss of any one stalls the stream.

Build them if relays must run where BBR cannot be loaded. QUIC was not tried: quic-go has only NewReno.

## Proxies

The fleet's TLS runs inside a CONNECT tunnel or a WebSocket, so a proxy that ends HTTPS learns nothing and needs no fleet certificate.

- Bytes are counted, and liveness is judged, at the TCP socket below all layers. Otherwise an outer TLS record would look like 8 s of silence at 2 kB/s.
  For the same reason the WebSocket listener uses no `http.Server`, and it shares the limits on unauthenticated sockets.
- `HTTPS_PROXY` does not apply to private addresses that discovery found. With the plain rule, a site's tablets would dial each other through the proxy.
- A web server answers an unknown ALPN name with the same alert as a node of another version. A client therefore also offers `h2` and `http/1.1`,
  for 12 B: a web server selects one, and so identifies itself.
