# The test of 1,000 tablets did not end

**Found by** a model that ran `TestTabletsSpreadOverRelays` with `-relays 60 -tablets 1000`.

**Symptom.** On four busy cores the test timed out with up to 58 standbys on a relay, or failed with "too many open files".

**Cause.** The harness. All nodes and their proxies share one process, which holds about 18,000 descriptors of the 20,000 allowed.
A proxy stopped accepting for good at its first error. 51 of them had stopped in one run, and tablets cannot move to a relay behind such a proxy.

**Fix.** A proxy accepts again after any error but its closing. The test then passed in two of two runs, in 40 and 50 s. Starting a node can still fail at that limit.

**Wrong guess.** The limit on a search's handshakes seemed to have fixed it, since the next run passed. The two after that failed.
