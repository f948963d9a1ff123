# Damaged and full disks

## The problem

The first store detected damage and did nothing about it. Reading it against Pebble's source showed:

| Fault | What happened |
|---|---|
| One bad record in a segment | The repack failed, so the checkpoint, so every write. The value copier stopped there too. |
| One bad record after the checkpoint | `Open` failed. |
| A failed write or fsync of Pebble's manifest | `Logger.Fatalf`, which must not return. A failed directory fsync under a marker is a plain `panic`. |
| A full disk at start | Pebble writes an options file as it opens, so the node did not start. |
| A damaged manifest | Pebble takes an invalid record for the end of the file, and opens an older index. |
| A failed compaction out of level 0 | Retried at once: Pebble's back-off by key span skips that level. |

## Pebble's metadata is in memory, and one catalog file is on disk

Options, of which only the last was built:

1. Let `Fatalf` return, and reopen Pebble later. A failed ingestion then deletes tables that the manifest
   may already name, and every open iterator ties the old instance down. A start on a full disk needs a
   read-only open and a second reopen.
2. Block the failing write and retry it. Writers then hang instead of failing.
3. Show Pebble a file system with only its tables on disk. Each fsync of the manifest saves the whole
   manifest, with a checksum, by write and rename.

With the third, Pebble sees no metadata error, and opens without writing. A failed save leaves the index ahead
of its catalog. That is safe while no table or log file is removed and no new segment starts, so those wait for
`index.Sync`. A snapshot is the one run whose content is not in the log: if its save fails, reads fail until
the save succeeds, since a power loss would take them back. A change of the index costs three fsyncs instead of two.

`Ingest` is durable without Pebble's WAL only because our Pebble memtable is always empty. An ingestion that
overlaps the memtable would go through the WAL.

## Damage behind the checkpoint: repair

A failed read adds its pack to a saved set of at most 1,024. So does the scrub, which reads 1 MiB a second,
once a day, and yields to a catch-up. A pack leaves the set when a second read succeeds, so a passing error
such as a lack of file descriptors costs no traffic.

The IDs come from the record's header, or else from one pass over the index's position keys. Peers send canonical
bytes rather than packs. That costs 41 bytes a link, but the stream is the same from every peer, resumes at any
offset and checks itself. One request of at most 64 KiB is open at a time. The pack goes to a file of its own at its old
log positions. Rewriting it in place was rejected: a pack need not compress to the same size again.

A damaged record whose effects are still in the memtable forces a checkpoint, also on `Close`, without a repack.
The value copier skips the pack, and after the repair copies again from there. Until then nothing is pruned
above it and no snapshot is installed.

## Damage after the checkpoint, or to the index: salvage

Both cases move log files to `salvage/` and ingest every valid pack as if a peer had sent it. Blocks above a
lost one are staged, and ordinary sync brings the lost one. The node is then recovering. That holds after a
rebuild from an intact log too, because the record of the directory's identity was in the index.

The first plan stopped there, and would have lost writes: a pruned tablet can only stage what it salvages,
it then takes a snapshot, and a snapshot drops staged blocks. Ingesting them afterwards is wrong too, since one that
is behind the new horizon would merge twice and bring back an old value. So the device's own unmerged blocks are
also kept in `orphans/`, and those that a relay with the same horizon lacks are ingested again. The simulator then lost
blocks that a damaged tablet carried for offline neighbours, so the last 4 MiB of the log are kept whoever wrote them.
Keeping the whole log would cost a round trip per 512 blocks before the tablet could serve.

A bad last record looks like a torn write. Each record says how much of the file was durable when it was written, and
`Close` appends an empty one, so only the last fsync before a crash stays ambiguous. The guess that the counter which peers remember
covers that was wrong: in a fleet run a tablet was killed 40 ms after a commit, a bit of that record flipped, and it served without those 179 blocks. A crash leaves
whole sectors unwritten, so a last record now counts as damaged if none of its 512-byte sectors is zeros or absent, or if one bit of its prefix repairs it. Zeroed sectors in that
record still pass for a torn write. A marker after each fsync would tell those too, but not after a power loss, and it adds a write to every commit; it was not built.
[Second copies](second-copies.md) replaced this guess in format 2.

## Damage to the index of a running node: rebuild in process

At first such a node reported `storage_error` and waited for a restart. It still took writes whose keys it could read, and often could not
upload them, since a walk reads the index. Nobody restarts a tablet in the field, and the fault test hid that by restarting it.

| Option | Result |
|---|---|
| Exit, and rely on a supervisor | Rejected: an embedded node would end its host application. |
| Replace the index under the open store, as after a failed fsync | Rejected: positions change, and every scanner, pin and session holds some. |
| Reopen the whole node | Rejected: it gives up the listener and the directory's lock, and either may be gone afterwards. |
| Replace the store and the syncer under the same overlay and lock | Built. It runs the start-up's salvage, which the simulator already covers. |

Doing exactly what a restart did would have been wrong in three ways:

- A restart discarded the index at once. On an offline, pruned tablet that turns one unreadable table block into no data at all, and it destroys the
  last copy of the state if the relays have lost theirs. So a pruned node waits for a relay that has merged as many blocks as its horizon covers,
  and no longer leaves a marker for the next start.
- A restart is `recovering` afterwards, so a lone relay would never serve again. A running node still knows its heads, and stays ready if the rebuild reaches them.
- `--force-ready` would have applied again, and served whatever the rebuild left.

The count was not enough. Simulator seed 108966 lost 768 blocks that a tablet carried for others. The first guess was that the relay had as many
other blocks. The trace showed something else: the rebuild was permitted, and the tablet then pruned those blocks into the index that it was about to discard.
Both are possible, and each has a test. A node with a damaged index now prunes nothing, and asks each peer by hash for the heads of its holes.
The question precedes the session's announcement, and the first transfer waits for the answer, since a read of the damage ends the session.
Remembering which prefix a relay once approved would need no message, but that relay may have lost its disk since.
The cost is that a node which has the only copy of a pruned block, and cannot send its state, keeps its damaged index.

Three kinds of damage needed a wrapper around Pebble's files:

| Damage | What Pebble does | Now |
|---|---|---|
| A bad sector | Passes `EIO` to the reader without calling it corruption, so no restart rebuilt the index. | It counts as damage. |
| A bit in the footer's version, which has no checksum | Panics in a background goroutine, at every start. A fleet run found it. | The last 12 bytes are checked as a table opens. A test flips every bit of a table. |
| A bit in a large block | Searches for that bit on every read, with up to 327,680 checksums of the block. One simulation with a block of 175 kB ran for minutes. | Only the first read pays for that. |

## One owner for a rebuild

Its progress was a marker file, a directory, a setting in the index and two fields of the store. It is now `recovery.Rebuild`, and the phase is
the name of one empty file, since a rename is atomic and works on a full disk. A first version derived "the log has changed" from the phase alone.
That was wrong: further damage returns the phase to its start, and the node would have served the changed log meanwhile.

Folding the value copier's `firstSkipped` into the damaged set was designed and not built. The copier saves that position atomically with its own, in
one index run, while the set is saved through the log. The copier would have to wait until a skipped pack is durably in the set. Saving it there takes the
commit lock, which an installation holds while it waits for the copier. The set would also need a flag per pack, or a pack that was damaged after its values
were copied would block pruning.

## Operating systems

- A failed fsync on Linux may drop its pages, so no file is synced twice: the log starts a new segment, and the catalog a new file.
- A POSIX lock belongs to the process, and Pebble's `vfs` tells its own locks apart by path. Two spellings of one directory
  could be opened at once; the path is now canonical.
- On macOS, `vfs` ends in `os.File.Sync`, which is `F_FULLFSYNC`. Windows has no directory fsync, and does not remove an open file, so
  the removal of a segment is retried. Both are from the source only.
- Where hard links are refused, as on Android, a backup copies the files first, and needs the space for that.

## What the tests found

- Failing each of 917 file operations and then losing power showed that a directory whose creation had failed at its fsync was never synced again.
- The search for the next record first looked for one byte of the magic, and read a torn tail 726 times in one simulated start.
- The orphan test stayed joining in 7 of 24 runs. The cause was outside it: a session that reconnected during a snapshot's installation kept a dropped target.
- Removing the fsync of the log, the wait for the catalog, or the copier's return each fails a test.

## Figures

One run on a busy 32-core machine, 300,000 blocks of 200 random bytes over 95,000 keys:

| Verify | Backup (98 MB) | Restore | Export (109 MB) | Import | Rebuild of the index |
|---|---|---|---|---|---|
| 7.8 s | 0.4 s | 0.3 s | 0.2 s | 3.0 s | 0.9 s |

Verify looks up each operation in the state, which keeps its memory constant. Deleting a log file of 98,305 blocks under
a running tablet was repaired over loopback before the Verify that found it had returned.

## Limits

- A destroyed block that no peer holds is lost. [This device's later writes are reissued](lost-blocks.md).
- The scrub covers the log. Reads, compactions and Verify cover the index.

## A scan after a failed read, and holes that several peers share

In seed 150883 of bd4bc11 a scan failed with `history is pruned`. One value block of the index was corrupt, and the log supplied that value. Pebble
clears an iterator's error at the next seek, and may then report later keys as absent, so the next value was looked up in the pruned log with no
trace of the cause. The scanner now keeps the first error.

In seed 160297 a node with a corrupt index never rebuilt it. Its hole had two heads, each of two peers had one, and the damage kept it from passing
either on. A rebuild needs each head on some peer, not all on one, so `CanRebuild` now combines the answers.
