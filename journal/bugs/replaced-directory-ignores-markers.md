# A tablet ignored the marker files of a replaced directory

**Found by** a model, by reading, and reproduced in a unit test only. A tablet replaces an unreadable `network/`. When the old one became readable again, a revocation that only
[a marker file](upgrade-on-full-disk-forgets-revocation.md) held did not return, so the tablet admitted that device.

**Cause.** `loadKeptRevocations` read the content of each file, and a marker has its revocation in its name.

**Fix.** It reads the names too, with the function that the current directory uses.

**Cost.** One more listing of each directory at a start.

**Test.** `TestMarkerOfAReplacedDirectoryReturnsOnceItIsReadable`.
