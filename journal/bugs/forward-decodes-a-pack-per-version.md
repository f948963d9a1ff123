# The first forward decoded a pack for each earlier version

**Found by** a model tester of forwarding. No release has it.

**Symptom.** A forward of 200,000 keys with 5 single writes each had copied 148,000 of them after 11 minutes. Before carriers [named their ancestors](second-forward-revives-overwritten-value.md), all took 8 to 11 s.

**Cause.** It followed each key through its blocks. Writes arrive in no order of keys, so nearly each version decoded another pack. The first measurement had sorted imports, whose neighbouring keys share their packs.

**Fix.** Once those walks have cost as much as a pass over the log, the forwarder makes that pass, and keeps the last 100 superseded versions of each remaining key.
It holds an eighth of the result limit, 128 MiB on a relay, and makes another pass for the keys that do not fit. Each live version names all superseded ones that are older.

**Other places.** A key that has changed since the pass is still walked, as are those that the forwarder follows, and a key with a conflict and 100 superseded versions.

**Cost.** The relay's CPU time for 200,000 keys with 5 versions each, in single runs on three cores of a busy machine. No run was large enough for a second pass.

| History | Without ancestors | With walks | With a pass |
|---|---|---|---|
| Single writes in random order | 17 s and 20 s | About 800 s for 148,000 keys; stopped | 38 s |
| The same, after 100,000 further overwrites | 17 s | Not measured | 34 s |
| Sorted imports of 1,000 keys per block | 12 s | 40 s | 22 s |

The peak memory of the first was 607 MiB, and 453 and 532 MiB without ancestors.

**Tests.** `TestForwardOfManyKeysSupersedesOlderCopiesFromAnotherRelay`, `TestAncestryHasTheNewestVersionsOfEachKeyInItsRange`.
