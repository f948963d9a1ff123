# Changed tests: concurrent waits, and the simulator's repeated delete

A model reviewer, who wrote neither change, checked both.

| Change | Verdict | Evidence |
|---|---|---|
| `TestConcurrentWaitsForPrunedPositionsSucceed` awaited 32 of its 400 waits, since all take a minute under the race detector. | **Looser. Its strength is restored:** it awaits all 400 without the race detector, in about 3 s, and 32 with it. | With 32 it still failed without its fix, but the cache of 256 searches never filled. So it passed with a defect that keeps the slot once that cache is full. With 400 it fails. |
| `acceptRepeatedDelete` also requires `mayReturn`. | **Stricter, and accepted.** It only adds a refusal, by a condition that the checks of states already use. | The row "no fault" of `TestRepeatedDeleteNeedsAPurgedVersionThatMayReturn` fails without the condition. The seeds were not run again. |
