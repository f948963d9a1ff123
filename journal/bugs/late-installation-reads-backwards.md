# A wiped tablet read backwards after a state that merged after its session

**Found by** a model tester of the core.

**Symptom.** A tablet installed a colleague's state just after their link was cut. After a wipe it waited for nobody, and served an older value as `current`.

**Cause.** The heads of a session were saved at its end, and the entry was removed once a relay had those. The installation outlasts the connection, so they lacked it.

**Fix.** A session counts as open until all that it has delivered has merged or is discarded. That also corrects the heads with which the receiver answers a wiped sender.

**Other places.** Blocks that a session has left staged, and a plan of layers, merge late too, and are covered. A tablet continues that wait after a restart. A relay saves no sessions, which [took another fix](restarted-relay-removes-entry-of-staged-blocks.md).

**Cost.** Behind a lasting gap, the receiver no longer removes the entry of a peer whose blocks it has staged. The peer still does, once a relay has its heads.

**Tests.** `TestEntryOutlastsTheStagedBlocksOfItsSession` and `late_installation_reads_backwards_after_wipe`.
