# A restart cleared `erasure_overdue` for a kept file

**Found by.** A model tester of the storage fixes.

**Symptom.** The warning vanished although a file in `unreadable/` still held expired values.

**Cause.** Only memory said that the file had outlasted an erasure.

**Fix.** The time of that erasure is the name of an empty file beside it, and the deadline counts from there.

**Cost.** One empty file.

**Tests.** `TestIncompleteErasureOfAKeptFileSurvivesARestart`.
