# A canceled revert went on, and blocked the shutdown

**Found by** a model tester of the clients and the HTTP API.

**Symptom.** After Ctrl-C, a revert of 2,000 keys with 200 versions each kept running, and the relay did not exit within 120 s of SIGTERM.

**Cause.** Planning a batch checked neither the context nor the end of the run.

**Fix.** Both are checked before each version and before the write.

**Other places.** The listing of keys already checked them.

**Cost.** Two checks per version.

**Tests.** `TestRevertThatIsCanceledWhilePlanningWritesNothing`.
