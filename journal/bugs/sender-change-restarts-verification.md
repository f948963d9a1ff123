# Each change of sender restarted a verification

**Found by** a model tester of the limits, on real processes.

**Symptom.** A new tablet had all chunks of 2 million keys, in a dataset with one block of format 1. It reached two relays in turn, and stayed `joining` through 14 changes.

**Cause.** Every new target restarted the verification that precedes the installation, since a filter covers every version with the zero dot. But most later targets need no filter:
the finished ranges are brought up to date by a difference to their old target, which the sender finds by hash. A verification that did continue also decoded all chunks up to its position again.

**Fix.** The verification keeps its position. It restarts only when a request has a filter, or when a later chunk lacks the content of a version with the zero dot, or the name of such a local version.
An empty node needs none unless one of these happens. The result is that of the earlier snapshot followed by the later blocks, and a verification in the background follows it.
The download remembers the last key of each decoded chunk, so a cursor skips the chunks before its position.

**Other places.** A sender with other purges still restarts the verification of a download without markers: the difference does not show a purged key. So does a sender that lacks part of the old target.

**Cost.** Up to 2 MiB of memory during a download. No format changes.

**Tests.** `sender_changes_restart_verification`, and the tests in `internal/snapshot/verifyresume_test.go`.
