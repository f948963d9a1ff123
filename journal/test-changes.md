# Changes to checkers and fault tests

A check may change only if it was wrong or its mechanism is gone, and the new one must be as strict as a correct one can be. These verdicts come from a model that had not written the changes.
They rest on reading each diff. The seeds that motivated the changes were not replayed. [audit.md](audit.md) lists the promises and their checks.

## Stricter, or equally strict

| Commit | Change | Verdict |
|---|---|---|
| fecd24f | Narrows five exemptions for clones and false forks. | Stricter in each. |
| c55d687 | `verify` excuses a superseded forked version only below the horizon. | Stricter, and it has a test. |
| 08aca61 | A plan may hold 1,024 missing blocks, not 64. | The default was wrong: the field is the request's list, whose limit is `wire.MaxMissingCount`. |
| 1fdc12b | The harness can allow `ErrDiskFull` from maintenance. | Only one new test sets that, and it still requires convergence. |
| f4d2d81 | The rows with votes use offers of half the age. | Old offers now cause a change by themselves, which a new row checks. The rows still tell one vote from two. |
| ef20d09 | Restores the keys of the 600 MiB test, which f72e35b had changed. | Correct. The test with 1,400 MiB needs a flag, so CI does not run it. |
| 144ade9 | Replaces the tests of a repeated fetch with those of value requests. | The mechanism is gone. The new tests count requests exactly, and bound the bytes of the whole catch-up. The simulator's 4,096 sent packs are no constant of the product; flow control bounds that list. |
| 43215ee | Deletes the tests of the encoding choice and the edit budget. | The mechanisms are gone. The new fault, corrupted segments, excuses nothing. The simulator allows 1,024 segment files where 512 are retained. |
| aa34d94 | Deletes the test of the encoding choice. The model chooses plain chunks per connection, not per chunk. | The mechanism is gone, and the fallback to plain chunks has a test. |

## Weaker, with a reason

| Commit | Change | Verdict |
|---|---|---|
| b8abc75 | A round that merges blocks and no state does not count towards the model's limit. | The limit is about repeated state merges, and each of those still counts. The loop ends, since blocks are finite. The model no longer bounds the rounds of block merges. |
| c95ebf4 | A loss report may count destroyed writes that were not acknowledged. | The old check was wrong: the record cannot say whether the call succeeded. The allowance is a count of the faults' own victims, and the lower bound is unchanged. |
| 1a13116 | A relay may keep its format 1 history for a device whose reports cannot reach it. | The old check required what the relay cannot know. It must still prune after `finish-upgrade`. The exemption reads the relay's own device table, so a wrong entry for such a device would pass. The limit is real: that relay exceeds its retention until an operator acts. |
| d5edc11 | A false fork after a skipped block is judged by the DAG. | The old check was wrong, since the mark precedes the merge that it looked for. The new one is stricter about the block, and weaker about the cause: it requires that a skip was possible, not that it happened. It then records every possible cause as a hidden fork, which relaxes other checks in that run. A stricter one needs the node's decision at the time of the mark. |

## Weaker than necessary, and tightened since

| Commit | What was too weak | Now |
|---|---|---|
| 4b5d938 | If any range's listing was repeated, the model allowed every key of the request to arrive twice. | Only the keys of a repeated range may. The check still trusts the product's decision to repeat it. |
| 690946e | Any hidden fork in a run let every purge omit any live version. | A doubtful block must have written or superseded that version, as for an ordinary write. |
| 58648da | The limits for edits of Orders rose from 22 and 23 B to 24 B. The old limits were right: the faster coder costs bytes. Merging two fuzz tests dropped decoding without a base. | The limits are 23 and 23.5 B, for 22.6 and 23.1 B measured. The fuzz test decodes with and without a base. |
| 8284853 | Series are gone, but two tests also stopped checking that similar absences share chunks. | Tablets that left 3 blocks apart may add 5% to the cache (1.5% measured). A similar base may add 25% (22% measured); with series it added nothing. |

## Gaps that remain

- In 4b5d938, purges and collections take 14 of the 30 shares of small writes in two thirds of the model's seeds. In 690946e, odd simulator seeds delete more. Both change the workload of existing seeds.
- The simulator requires that every tombstone is purged only in runs without a fork or an inexact node. It does not check the age of a purged tombstone; a scripted test does.
- The simulator takes a reissue for a new write, so it cannot see [a deleted value return](purges.md#a-reissued-write) that way.
- The `purges` scenario has no edit that is concurrent with a delete, and does not require that a purge has happened. It would pass with a purger that does nothing.
