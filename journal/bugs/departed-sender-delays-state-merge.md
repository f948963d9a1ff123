# A sender that had left kept a peer with short connections waiting

**Found by** a model tester who tried to break [the delay of takeovers](divergent-senders-replace-each-other.md).

**Symptom.** After five alternations one sender left for good. The other had connections of 25 s, and its 4 MB took 84 s instead of 9.

**Cause.** Only one unbroken connection of 30 s ended the delay.

**Fix.** The peer's connected time since the sender was last heard counts over all its connections.

**Cost.** One entry in memory for each waiting peer. Two senders alternate again if one is absent while the other is connected for 30 s in total.

**Tests.** `TestTakeoverDelayCountsAllConnectionsOfAPeer`, `cases/snapshots/departed_sender_delays_state_merge.py`.
