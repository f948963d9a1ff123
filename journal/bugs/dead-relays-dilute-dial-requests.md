# Stopped relays displaced a live one from the dial requests

**Found by** a model tester. With 20 relays down, a fleet that one tablet could join was still split after 65 s, in two of two runs.

**Cause.** A request named two random unreachable relays, and a tablet gets one request in 30 s.

**Fix.** A request names all of them, up to 64 addresses.

**Rejected.** A rotation still takes minutes. Preferring recent failures does not help when the relays fail together.

**Cost.** An asked tablet makes one dial for each unreachable relay, instead of two in all. While the relays are split, that is a handshake with each relay of the other group that it reaches.
The traffic was [measured later](dial-requests-reach-last-follower-late.md). Above 64 addresses the choice is still random.

**Tests.** `TestDialRequestNamesALiveRelayAmongStoppedOnes`, and the case `dead_relays_dilute_dial_requests`.
