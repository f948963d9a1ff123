# `reissued_blocks` counted a write twice

**Found by.** A model tester of the read outage fixes.

**Symptom.** The status reported 16 restored writes for 8.

**Cause.** `AssessLoss` counted each instance of an orphan, and the first reread of a kept file writes a second orphan file.

**Fix.** It counts distinct block IDs.

**Cost.** A set of the IDs of the device's orphans, during the assessment.

**Tests.** `TestReissuedCountIgnoresRepeatedOrphans`.
