# Pipelined requests were canceled

**Found by** a model tester of the HTTP API.

**Symptom.** With 100 pipelined `GET`s, about 3% of the connections got 503. It was a regression of the limit on header fields.

**Cause.** The limit counted the lines of all requests in one read. If net/http's background read started before the handler, the limit failed it, which cancels the connection.

**Fix.** The limit never fails that read, which has one byte.

**Failed attempts.** Ending the count at `StateActive`: net/http skips that state when its peek on a reused connection has read the whole request.
A first test repeated the race on 300 connections and passed without the fix, so the test now forces the order.

**Cost.** None.

**Tests.** `TestPipelinedRequestsDoNotCountAsHeaderFields`, `cases/abandoned_writes/pipelined_requests_are_cancelled.py`.
