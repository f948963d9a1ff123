# A rebuild lost edits whose bases were in the retired log

**Found by** a model tester of the core.

**Symptom.** After a relay was restored and a tablet was rebuilt, 1,000 of 1,000 orders had the values of the backup, although the tablet's entries, edits and bases were intact.

**Cause.** The carry looked for a base in the retired index and in the successor, which had overwritten and pruned it. The retired log files counted as safe, so they were not read, and could be removed first.

**Fix.** A retired store with layer files keeps its log until its index is safe, and the carry reads a base from it by position. It first asks the successor for the version itself, so a usual rebuild reads no pack for that.

**Other places.** The first test compared the whole state, and found something else: a carrier supersedes only the versions of which the retired index has full names. One that a layer has superseded by a short name stays as a false conflict. That has [its own fix](carry-ignores-short-names.md).

**Cost.** The retired log takes its space until the carry, or until peers have confirmed the store. The carry caches up to 16 MiB of packs.

**Tests.** `TestRetiredStoreReadsBasesFromItsLog`, `cases/damage/rebuild_drops_edits_of_logged_bases.py`.
