# A refused start showed "<corruption detail carrier>"

**Found by.** A model tester of the storage core, who flipped a bit in each index table of a pruned relay.

**Symptom.** The error had that placeholder on a line of its own, and the log line before it had a Go stack trace.

**Cause.** Pebble joins its error with one that only carries details, and `slog` formats an error with `%+v`.

**Fix.** `index.OmitDetailCarrier` wraps the error in both messages. Printing only Pebble's `Details` would have dropped the name of the failed operation.

**Not covered.** That log line still says that the index will be rebuilt, before the relay refuses to do so.

**Cost.** None.

**Test.** `TestRefusedStartOmitsTheDetailCarrier`.
