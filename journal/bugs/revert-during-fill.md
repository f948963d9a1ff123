# A revert during a fill succeeded without any key

**Found by** a model tester, on real processes.

**Symptom.** An operator repeated `dagkv revert` on a relay that was filling a hole. The run during which the fill ended listed no key and exited with 0, and the faulty values stayed (3 of 3 runs).

**Cause.** The traversal entered the hole with the fill of that moment. The scan for live versions without a block then took a newer view, found the history complete, and was skipped.

**Fix.** The revert records each incomplete fill that it enters, and decides by those. It scans the state if there is one. A selected block that was filled later counts as missing, so its key is `pruned`:
the traversal has not checked whether its time is ambiguous. Purged deletes in the hole fail the revert, as in [bug-revert-omits-purged-deletes.md](revert-omits-purged-deletes.md).

**Rejected, not built.** Listing the keys again whenever a fill has grown. It would read the whole log repeatedly for as long as the fill lasts.

**Other readers,** checked by reading. The export and the change feed use the result of `EnterHole`, and a watch refuses any hole after the purge. The history of a key had the same race with the purge index:
see [bug-history-ends-without-truncated.md](history-ends-without-truncated.md).

**Cost.** A revert that overlaps the end of a fill must be run once more.

**Tests.** `TestRevertReportsAHoleThatIsFilledDuringIt`, `cases/reverts/revert_during_fill_omits_keys.py`.
