# API requests without a token got a tablet killed

**Found by** a model tester of credentials and access control.

**Symptom.** 1,000 requests with 2,666 short header fields each exceeded 256 MiB.

**Cause.** The limit counted bytes, and a parsed field or parameter takes about 100 however short it is.

**Fix.** A request may have 128 header fields and 2,048 query parameters with 64 names. The connection counts lines while net/http reads a header, since an unfinished one never reaches a handler.

**Rejected attempts and limits.** Dropping the header before the drain does not cover unfinished headers. Up to 4 KiB of a pipelined header are in net/http's buffer before the count starts.

**Cost.** A request past those limits gets 400.

**Tests.** `TestRequestWithManyFieldsIsRefused`, `cases/memory/request_headers_exceed_memory.py`.
