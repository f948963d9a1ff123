# A put that loses fails a version condition

**Found by** the promise checker, in `scenarios/audit-1000.yaml`: 7 of 7,856 checks.

**Symptom.** A tablet refused a write with `If-Match`, and returned that same version afterwards.

**Cause.** For a JSON object, the condition is turned into the list of live versions before the commit, so that [a patch which arrives meanwhile](conditional-put-misses-losing-patch.md) is noticed.
A losing put that merged in between changed that list too. That fix had recorded this as a cost, although it breaks a checked promise.

**Fix.** After a refusal, `Apply` derives the lists again, and repeats the write if one has changed. The repetition keeps the race guard and the time of the request.

**Wrong guess.** I first suspected a refusal that reveals a merge before its fsync. The store already waits for that.

**Other places.** `ApplyWithoutAbsentDeletes`, the other caller, takes no conditions.

**Cost.** A refused batch is validated twice, and reads its keys with version conditions again.

**Tests.** `TestVersionConditionIgnoresPutsThatLose` failed in 3 of 3 runs without the fix.
