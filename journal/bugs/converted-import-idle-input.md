# A converted import held its records while its input was idle

**Found by** a model, while it fixed [the import that hung on an idle pipe](import-idle-pipe.md).

**Symptom.** `dagkv import --format json` reported an invalid record only when its pipe ended.

**Cause.** The converter waited for 4 KiB of input to recognize an envelope, and buffered its output.

**Fix.** It waits only for the first member's name, and flushes before each read.

**Other places.** All converted formats share the code.

**Cost.** None.

**Tests.** `TestIdleInputDelaysNoConvertedRecord`.
