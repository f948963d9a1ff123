# A wait for a block failed if its own lookup found the index damaged

**Found by** one failure of `TestOfflineNodeRebuildsItsIndexAndStaysReady`. Over 150 runs on loaded cores did not repeat it, so this cause is inferred: the awaited hash is in the damaged 8 kB of a table of 3 MB in about one of 375 runs.

**Cause.** `waitAcrossRuns` continued after a rebuild only if the run had already ended. A lookup that reported the damage raced with the goroutine that ends the run, and returned `ErrDamaged` if it won.

**Fix.** Such a wait first waits for the rebuild to start. If its context ends before that, it returns `ErrDamaged`.

**Cost.** On a node whose rebuild is postponed, the error comes at the wait's timeout instead of at once.

**Test.** `TestWaitThatFindsIndexDamageContinuesAfterTheRebuild`, which failed in 3 of 9 runs without the fix.
