# An operation with `"Delete": true` and a value was a put

**Found by** a model tester of the clients and connectors, as a lead.

**Symptom.** The request got 200 and stored the value, whereas `"delete": true` with a value gets 400.

**Cause.** Field names are case-sensitive, and an unknown one is ignored.

**Fix.** Any other capitalization of `delete` with the value `true` gets 400.

**Cost.** An import whose records have such a field must rename it.

**Test.** `TestMisplacedOrMistypedOperationFieldIsRefused`.
