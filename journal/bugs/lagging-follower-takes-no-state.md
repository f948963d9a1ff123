# A connected tablet that fell far behind took no state

**Found by** a model tester of the limits, on real processes.

**Symptom.** A relay wrote 32 MB of overwrites, whose live values took 320 kB. Its tablet, at 1.6 Mbit/s, still lacked half of the blocks 60 s after the last write. One cut made it converge in 3 s.

**Cause.** A relay compares the blocks with layers and with a snapshot only at the start of a fetch, and a fetch that follows never ends.

**Fix.** The tablet measures its fetch while that has a backlog. If the backlog has lasted 10 s and needs over 20 s more, it stops the fetch, stores the packs in flight and sends a new request.
The relay then applies its usual rule, so layers go first, and key ranges still need 16 MiB of mostly superseded blocks. A backlog is reviewed again only once an eighth of it is new.

The proposed fix had the relay review the backlog. It was not built: the tablet's permission for layers, its models and its free space are as old as its request, and the fetch that follows a plan permits none.
The relay also knows no rate at which the tablet merges. The tablet's review needs no change of the protocol.

**Other places.** A long catch-up gets the same review. A stall counts as 1.5 s at most, so a silent link does not pass for a slow one.

**Cost.** One idle round trip and one plan per review. A tablet that is over 20 s behind may now get a hole, as it does after a reconnection.
A backlog under `--snapshot-min-bytes` without layers still arrives as blocks, which takes over 60 s below about 2 Mbit/s.

**Tests.** `lagging_follower_takes_no_snapshot`, the tests in `internal/syncer/backlogreview_test.go`, and `TestBacklogReviewIgnoresTheLengthOfAStall`.
A first version restarted a fetch with one large block left, which `TestOneSlowConnectionCarriesALargeValue` found. A review now needs four blocks.
