# A stream without bases advanced by one pack per round trip

**Found by** the simulator, in seed 329400 of 3ffd04e: a converged tablet still had 78 postponed messages, where I6 allows 64.

**Cause.** The list was no leak. A relay had sent a forked branch as edits, in packs of mostly four blocks, and the tablet lacked a base in each. A pack waits for its values, and the later packs wait for it,
so the stream took one round trip of 0.3 s per pack. It had taken 73 when the run ended. Any new block of that relay would have waited behind it.

**Fix.** After 16 value requests without an empty queue, the tablet estimates the rest from their rate. If that needs over 16 more, and the waiting packs have [at most 4 KiB per request](missing-bases-repeat-received-packs.md), it closes the connection,
and takes whole values for the next 4,096 blocks, as after a pack that it cannot decode.

**Rejected.** Withdrawing the permission for edits does not affect the packs already sent. Their requests cannot overlap, since each pack's hashes depend on the values of the previous one.

**Cost.** In that case one reconnect, the postponed packs a second time, and whole values for up to 4,096 blocks.

**Test.** `TestBacklogWithoutBasesTakesNoRoundTripPerPack`: 50 packs take 16 requests, where they took 49. The seed passes.
