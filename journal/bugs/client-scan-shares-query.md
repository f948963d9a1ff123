# Two iterations of one `Scan` of the Go client aborted the app

**Found by** a model tester.

**Symptom.** `fatal error: concurrent map writes`. In turn, each iteration added a parameter.

**Cause.** `send` applied the options to the query that the sequence had captured.

**Fix.** It copies the query.

**Other places.** It also copies the header, to which it adds the token.

**Cost.** One small map for each request.

**Tests.** The case `client_scan_shares_query_between_iterations`.
