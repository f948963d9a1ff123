# Restore ignored what followed the digest

A model tester of the operator's tools ran `dagkv backup >> FILE` repeatedly. `restore` exited with 0, and restored the oldest backup.

**Cause.** It stopped reading at the first `SHA256` entry.

**Fix.** It reads to the end of the input, and accepts only zero bytes there, which tar uses as padding.

**Cost.** A restore from a pipe waits for the end of the input.

**Tests.** `TestRestoreAcceptsOnlyPaddingAfterTheDigest` and the case `restore_ignores_trailing_entries`.
