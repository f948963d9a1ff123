# Many searches for pruned positions never ended

**Found by** a model reviewer of [the search](after-refuses-merged-position.md), which had caused it.

**Symptom.** An offline tablet with 150,000 keys got 500 reads, each with another pruned position and a timeout of 20 s. It used 17 s of CPU time, none succeeded, and the 504s came up to 5 s late.
With a relay connected, the median read took 6.3 s.

**Cause.** The waits took turns at a mutex for one step each. Beyond 256 of them, each had lost its progress before its next turn. The mutex ignored the timeout, and a wait asked the peers only after its first turn.

**Fix.** One wait keeps the slot until its search ends. The others ask the peers at once, and wait for the slot, a new view or their timeout, without the store's lock. The result of a finished search needs no slot.

**Measured** once, on a busy machine: 364 of the 500 reads succeed offline, the rest end within 0.1 s of their timeout, and the median with a relay is 0.3 s.

**Cost.** A short search waits for a long one. A request with `timeout=0` does not search while another does. Each position still costs up to one pass over the entries, about 50 ms for those keys.

**Tests.** `TestConcurrentWaitsForPrunedPositionsSucceed`.
