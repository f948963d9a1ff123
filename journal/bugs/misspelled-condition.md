# A misspelled condition was ignored

**Found by** a model tester of the clients and the HTTP API.

**Symptom.** An operation with `ifNotExists` or `ifVerison` overwrote the value.

**Cause.** The check knew five suffixes of `if`.

**Fix.** It refuses every unknown field whose first word is `if` or `onlyIf`, and common spellings without a word boundary.

**Other places.** Refusing every name that starts with these two letters was rejected, since `iface` is ordinary data. Batches, patches in them, imports and the CLI share the decoder.

**Cost.** An import whose records have such a field is refused.

**Tests.** `TestUnknownConditionIsRefused`, `cases/documents/misspelled_condition_overwrites_value.py`.
