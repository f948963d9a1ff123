# A new tablet waited for a recovering relay with a full disk

**Found by** the simulator, in seed 323806 at commit 3ffd04e.

**Symptom.** A new tablet stayed `joining` with every block of two ready relays, for as long as a third relay had a full disk.

**Cause.** The full relay's answer stays provisional. A provisional answer sufficed only beside a peer that the tablet had never seen unready, since any other may have become ready with the tablet's own history.
That is impossible for a joining device, which is no peer's contact.

**Fix.** A joining device without a mark needs no final answer from a contact that announces a full disk, once it has a ready peer. It already behaved so if it connected, or restarted, after that peer's recovery.

**Rejected, without an implementation.** Accepting every provisional answer there. An empty disk that no peer remembers may have served before, and a relay with room ends that wait by itself.

**Limits.** Such a disk counts as a new device here too, and can lack what only the full relay's tablets hold.

**Cost.** No change to a message.

**Tests.** `TestNewTabletJoinsBesideAFullRecoveringRelay`, `TestFullProvisionalRelayDelaysAllButANewDeviceWithAReadyPeer`.
