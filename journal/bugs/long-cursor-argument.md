# `dagkv changes` could not take a long cursor

**Found by** a model tester, as a lead.

**Symptom.** The cursor of 4,000 heads exceeds the 128 KiB of one argument on Linux.

**Cause.** The cursor was only a flag's value.

**Fix.** `--since -` reads it from standard input, and refuses an empty input.

**Other places.** The HTTP API and the client already take such a cursor as a body.

**Cost.** None.

**Tests.** `cmd/dagkv/testdata/scripts/changes.txtar`.
