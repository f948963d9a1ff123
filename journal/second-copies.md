# The only copy of a write

## The problem

A power loss leaves sectors of the last fsync unwritten, so a replay dropped a last record with a sector of zeros. A zeroed sector in an acknowledged
record looks the same: the node served the older value and reported `current`. Elsewhere, one flipped bit in an unreplicated block lost that write, hid the
device's later ones, and kept a replaced relay from becoming ready.

## Options

These are medians of 6,000 interleaved calls in six runs, on ext4, on a shared machine.

| Option | One write | Result |
|---|---|---|
| One instance, as before | 265 to 322 µs | |
| A second file | 469 to 627 µs | The simplest, but it needs two fsyncs. |
| A copy in another sector of the same file | 285 to 334 µs | Built for local records, and for all up to 16 KiB. |
| A marker under the same fsync as its record | | Rejected: a crash can save the marker alone, and an ordinary power loss would then pass for damage. |
| A marker after the fsync, not synced | | Rejected: a power loss takes it back. |
| A marker under a second fsync | | Built for larger records from peers, whose copies would double the writes of a catch-up. Its cost there is not measured. |

A copy right after its record would need 4 KiB of padding per write. So copies fill extents that the segment reserves ahead of their records. Their offsets follow from the
records' sizes, and a replay finds one without a search. A start writes the copy or the seal that a crash interrupted.

A repack drops the extents. Keeping the old segments instead would cost three times the data on a node without peers, so the unreplicated packs
are written once more, to `copies/`. That rule also covers a store of format 1 and a restored backup.

The first version skipped a pack that it could not read, and still named its positions in the copy file. In the simulator one transient read error thus left a pack without a copy for good,
and one flipped bit then destroyed 21 acknowledged writes. A file now ends before such a pack, and each maintenance step tries it again. Failing the whole step was rejected,
since a bad sector would then keep all later packs from getting their copies. The retry alone still lost those writes, because the bit flipped before it.
So a checkpoint now writes the copies before it adopts a repack, and keeps the segments if it cannot read that repack. On a disk of 2 MB those copies then took
the room of the index, and no checkpoint succeeded again. A repeated attempt therefore removes them, and writes them afterwards.

## Cost

| Three alternating runs | Before | After |
|---|---|---|
| A lone `Put` among 200,000 keys, as a share of the fsync rate | 72%, 62%, 64% | 58%, 59%, 64% |
| An offline import of 20,000 values of 16 KiB that do not compress | 2.3 s, 2.0 s, 1.9 s | 3.0 s, 3.0 s, 3.6 s |

The target for `Put` is 70%, and is missed. The `fstat` after each fsync was a suspect, and takes 2 to 3 µs. Of a `Put`'s CPU time, the lookup of the key's versions takes
about 48 µs and the commit 80. The lookup cannot overlap the fsync, since the block lists the versions that it supersedes.

An offline import writes its data four times: twice to the segment, to the pack file, and to the copy file. The first two are removed at the checkpoint.

## Limits

- If a copy file cannot be written, as on a full disk, its packs have one copy until maintenance succeeds.
- The scrub does not read copies, and `verify` reads only [those in `copies/`](bugs/verify-skips-copy-files.md). Any other damaged one is noticed only if its original fails too.
- A damaged large record from a peer still needs that peer. Until then the local writes above it are staged.

## Salvaged writes had one copy

Seeds 150864 and 151593 of bd4bc11 lost an acknowledged write to one flipped bit. A rebuild of the index ingests repacked writes, and merges staged
ones, in records that are not local. Such a record had a copy only up to 16 KiB, and the salvage had removed the copy files, so the write had one
instance until the next checkpoint. A record's local flag is now an origin with a third value, for a salvaged record with an unconfirmed write of
this device, which always has a copy. Marking the record as local was rejected, since it also holds other devices' blocks. Keying the copy on a
mutation was rejected too: a replay derives the offsets of the copies from the same rule, and segments of format 2 have those mutations without copies.
