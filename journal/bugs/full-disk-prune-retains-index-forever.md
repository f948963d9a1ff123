# After a prune on a full disk, a damaged index was retained for ever

**Found by** a model tester, on 7 of 16 tablets whose disks had free space again before the damage.

**Cause.** A full disk leaves `index/HEADS` empty, and only the next hole or start wrote it again.

**Fix.** The store keeps the content of the failed write, and each step of the replica's maintenance repeats it. The current holes would not do: a released file may have no hole yet.

**Cost.** One failing file write per step, under the commit lock, while the disk is full. A node that stops before it has space keeps the empty file.

**Tests.** `TestHoleHeadsAreSavedOnceTheDiskHasSpace`, `cases/full_disks/full_disk_prune_retains_index_forever.py`.
