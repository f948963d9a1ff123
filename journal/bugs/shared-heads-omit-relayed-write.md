# A wiped tablet ignored a write that its neighbour had from a relay

**Found by** a model tester who tried to break [the shared heads](offline-writes-of-late-tablets-block-recovery.md).

**Symptom.** The tablet had shown `done`, and returned `open` for 4 s, although a connected neighbour had that write.

**Cause.** The neighbour's shared heads omitted the blocks from relays, since the wiped tablet asks those itself. But the relay had answered before it received the write.

**Fix.** A tablet gives no shared heads once it may have merged blocks from any peer other than the one that asks.

**Cost.** The offline writes of such a tablet were awaited with the rest of its history, also after it had left, which was [a bug](neighbour-with-uplink-blocks-recovery.md).

**Tests.** The row "blocks from a relay" of `TestLateNeighbourIsAwaitedOnlyForBlocksThatMayHaveBeenShown`, `cases/confirmations/shared_heads_omit_relayed_write.py`.
