# Dial requests reach the last follower late (open)

**Found by** a model tester. With 40 followers per relay, of which one reached a cut-off relay, convergence took 90 and 109 s.

**Cause.** `requestDials` asks four followers in 10 s, whatever their number.

**Not fixed, and no fix tried.** Asking a third of the followers per round would bound a rotation at 30 s. Each asked tablet dials every unreachable relay,
so that needs a measurement of the handshakes during a split, and a replacement for `TestDialRequestsRotateAmongTheFollowers`, which expects four per round.

**Test.** The case `dial_requests_reach_last_follower_late`, an expected failure.
