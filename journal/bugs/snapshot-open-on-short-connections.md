# A download could not change its sender over connections shorter than 2 s

**Found by** a model tester who read the code. A test confirmed it.

**Cause.** A new sender waits 2 s to merge the previous target. If it could not get those blocks, each connection began that wait again and ended before the reply.

**Fix.** The wait counts from the peer's first unanswered request, on any connection.

**Rejected.** A record per target digest would miss the requests for a new view, which have none.

**Cost.** Up to 64 records of a name and a time. **Test.** `TestDownloadChangesItsSenderOverShortConnections`.
