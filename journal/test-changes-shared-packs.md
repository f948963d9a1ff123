# Review of the tests that changed with shared packs and live queries

A model reviewer who had not written the changes checked them.

| Test | Change | Verdict |
|---|---|---|
| `TestPushReturnsOwnBlocksWithinHalfTheBudget` | Removed | Correct. It required own writes in pushes that are on time, which contradicts `TestFleetDeliversEachBlockOnceWithinASecond`, and went with that behaviour. |
| `TestPrunedBlockIsIdentifiedInOneRoundTrip` | Replaces a test that allowed two pushes | Stricter. It fails if the relay names its newest heads instead of those of its last push. |
| The tables of tokens and of dataset scopes | A row for `POST /v1/indexes/{name}` | No expectation changed. |
| `late_branch_is_encoded_for_each_tablet` | Its marker was deleted | Too early: it failed in one of six runs, and has its marker again. |

`late_branch_starves_live_tablets` passed three runs on four cores, and ended before its measurement in two that shared those cores with other tests. Its marker does not match that failure.
The condition that timed out subtracts the live writes that the case has submitted, so a queue in the case's own threads can also cause it.
