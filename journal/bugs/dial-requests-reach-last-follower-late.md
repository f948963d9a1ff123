# Dial requests reached the last follower late

**Found by** a model tester. With 40 followers per relay, of which one reached a cut-off relay, convergence took 90 and 109 s.

**Cause.** `requestDials` asked four followers in 10 s, whatever their number.

**Fix.** A round has a third of the followers, or at least four. Each is thus asked every 30 s.

**Cost.** With 67 followers per relay, a tablet is asked 5.6 times as often. With up to 12 nothing changes.
A relay that is down adds 19 B/s and 17 packets a minute to an idle tablet, whose documented traffic on sound links is under 10 B/s and 8 packets.
The same measurement gave 13 B/s without a fault. [Performance](../../docs/performance.md#dial-requests) has all figures. The relays' CPU time in a split of a large fleet is not measured.

**Rejected, and not built.** Fewer requests after a long outage would break the 60 s whenever a route returns late.
One handshake per request would let a near group of relays hide a third group.

**Tests.** `TestDialRequestsRotateAmongTheFollowers`, which expected four per round, and the case `dial_requests_reach_last_follower_late`.
