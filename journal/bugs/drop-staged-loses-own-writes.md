# `drop-staged` removed the device's own writes

**Found by** a model tester of the clients, by reading `dropUnplaced`. A case then showed it on real processes, for ordinary staged blocks too. It breaks X10.

**How it showed.** A wiped tablet fetched two of its own writes without their ancestor, and lost its only relay. After `force-ready` and `drop-staged` they were neither readable nor exported.

**Cause.** `DropStaged` reissued only the blocks in orphan files, which a salvage creates. Own blocks from a peer are in none. An automatic reissue emptied the staging area in the same way.

**Fix.** `dropStaging` and `dropUnplaced` keep each own block unless the outbox has given it up, or each of its keys has a live version by this device that is not older. So export, import and `drop-staged` still remove it.
The drop on a full disk keeps nothing, since a peer has confirmed those blocks.

**Rejected without a trial.** Reissuing these blocks. A peer or a hole may have them merged and superseded, and the reissue would then be a false conflict.

**Cost.** Kept blocks stay unplaced until they merge or the device writes their keys again. That includes a reissued format 1 block whose key another device has overwritten since. A drop reads the live versions of the keys in own blocks.

**Tests.** `TestDropStagedKeepsOwnWritesFromAPeer`, `cases/damage/drop_staged_loses_own_writes.py`.

**Regressions.** A model tester of this fix found three: [a full disk](drop-staged-fills-disk.md), [a slow merge](kept-staged-blocks-delay-convergence.md) and [a kept import](drop-staged-keeps-imported-writes.md).
