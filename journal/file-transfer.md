# One transfer for content-addressed files

**Problem.** Layers, models and attachments all need to move up to hundreds of megabytes over links that cut every few seconds, from whichever peer is in reach.
The transfer of packs resumes only one block at a time, and its window tolerates 600 ms of queueing, from an initial 128 KiB. That alone is 1 s at 1 Mbit/s, which is the whole budget of a work order behind a photo.

**Options.**

| Question | Chosen | Rejected |
|---|---|---|
| Who controls the flow? | The receiver requests ranges. The sender has no state but a queue, and no message cancels or credits anything. It costs about 48 B per range of 8 to 64 KiB. | A stream with credits needs a cancellation for each change of peer and each seek. |
| A connection of its own for uploads? | No. Packs go first at each frame, and the window bounds the queue. | A second TCP connection shares the same modem queue, so it needs the window too, and also a handshake per cut. |
| The window | The bytes that were in flight at a request, scaled by the tolerated over the measured time. It triples per round trip at 100 ms, and cannot overshoot, since each sample has its own flight size. | Growth per acknowledged byte reacts a whole window late. |
| The record of progress | The sparse file itself, hashed at a restart. | A side file needs an fsync order, and can disagree with the data. |
| Hashing at the sender | None. The receiver reports a bad extent, and the sender then checks that one. | SHA-256 would be most of a relay's CPU time when 67 tablets fetch the same file. |

**Results**, in simulated time, on a link with an unlimited queue: at 1, 20 and 100 Mbit/s with 100 ms, a file takes at most six round trips more than the link's time, and the queue stays under 450 ms.

**A wrong guess.** The first property test required that no byte arrives twice. One seed of 30 left a slow peer, whose window was then still in flight. The test now counts those bytes separately.
