# A wiped tablet ignored a write that its neighbour had from a relay

**Found by** a model tester who tried to break [the shared heads](bug-offline-writes-of-late-tablets-block-recovery.md).

**Symptom.** The tablet had shown `done`, and returned `open` for 4 s, although a connected neighbour had that write.

**Cause.** The neighbour's shared heads omitted the blocks from relays, since the wiped tablet asks those itself. But the relay had answered before it received the write.

**Fix.** A tablet gives no shared heads once it may have merged blocks from any peer other than the one that asks.

**Cost.** The offline writes of such a tablet are awaited with the rest of its history, also after it has left (`cases/neighbour_with_uplink_blocks_recovery.py`, an expected failure).
Asking the relays again when shared heads are accepted might cure both; it has not been tried.

**Tests.** The row "blocks from a relay" of `TestLateNeighbourIsAwaitedOnlyForBlocksThatMayHaveBeenShown`, `cases/shared_heads_omit_relayed_write.py`.
