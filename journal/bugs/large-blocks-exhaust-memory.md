# Large blocks from ten peers exhaust a tablet's memory

**Found by** a model tester of sync, with `cases/memory/site_batches_exhaust_tablet_memory.py`.

**How it showed.** Ten tablets uploaded batches of 4 MB to one tablet, which passed them on. It exceeded 256 MiB, or was killed at that limit.

**Cause.** Every limit was per connection. Each held a growing assembly, up to three decoded packs, and its own copy of the pack that it was sending. A sender also read each large pack twice, since it tried to share it first.

**Fix.** `transfer.memoryBudgets` has four budgets per node for packs above 512 KiB. Reading and decoding wait for a reservation, and hold it only while the node itself works.
A payload that waits for a link takes a reservation if one is free. Otherwise the sender keeps 512 KiB and reads the pack again for the next part, and the receiver appends to the partial file.

**Rejected.** One budget for which every transfer waits. Two slow peers would hold it for minutes, and two nodes could wait for each other.

**Cost.** Beyond the budget, a sender reads a 4 MB block eight times, and a receiver writes it once more, with an fsync per 512 KiB. A failure of either ends the connection.
The case now peaks at 177 MiB on 32 cores. Replies to repairs and fills, and snapshot chunks, take no reservation on the sender.

**Test.** `TestLargeBlocksOfAllConnectionsShareOneBudget`.
