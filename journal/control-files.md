# Control files

## Problem

State that no peer can replace lived in sixteen side files, each with its own scheme against crashes and full disks. Revocations alone had two PEM copies, a signer file,
a file for other CAs, a preallocated reserve, marker files and renamed unreadable files, in 607 lines. PEM has no checksum, so a damaged entry looked like one of another CA,
and a start searched 12,000 signatures to tell them apart. A node with a full disk could not confirm a revocation.

## Options

| Option | Result |
|---|---|
| Write a temporary file and rename it | Needs a free block for each save, and has one copy. |
| Four slots in one file, as in TigerBeetle's superblock | One bad inode, a truncation or a removal loses all four. It cannot grow without moving its slots. |
| Two files; slot 0 of both, then slot 1 of both | Safe in every state, but four fsyncs per save. |
| **Two files of two slots; one file, then the other** | Two fsyncs. Each file grows by an atomic replacement, which also leaves a bad sector behind. |
| An append-only log | A revocation would write 85 B instead of the whole list, but it needs compaction, and a rule for a torn tail. The records are small or change rarely. |

The first version wrote the whole record four times per save, and relied on the frames that arrive during one save sharing the next. A new tablet then wrote 1.0 GB for 65,000 revocations.
A save now skips the unchanged prefix of the content, and a file grows by half its size. A link does not wait for the save of each frame.
The confirmation was already sent again after a save, so only the refusal of a revoked peer still waits.

## Wrong guesses

A seeded test fails one write in six and cuts the power before every operation. It found two faults in the first version:

- **A rename is not durable until its directory is synced, and that sync can fail.** The next save then overwrote the new inode and succeeded, and a power loss brought back the old inode,
  five saves behind (seed 21 of 100). An overwrite now syncs the directory first unless it knows that the name is durable.
- **A fixed order with a swap after an error is not enough.** While only one file existed, a failed replacement fell back to overwriting it, and a crash tore both of its copies (over a dozen of 3,000 seeds).
  Each file now has a flag that says whether it is intact. The other is written first, and a last intact file is only ever replaced atomically. 1,500 seeds pass.

The marker files were meant to go. But a node that is upgraded on a full disk cannot allocate its control file, and the case `upgrade_on_full_disk_forgets_revocation` showed what that costs.
The upgrade must read markers anyway, so writing them after a failed save stayed, at 15 lines.

## Limits

A node without a saved copy equals one that was offline: nothing on its disk says that the revocation exists. Three known faults were that limit, or the equal bytes of a damaged and a foreign PEM entry.
They are now stated in docs/security.md.
