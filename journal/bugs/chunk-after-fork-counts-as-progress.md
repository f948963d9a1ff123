# A chunk that arrived after a fork counted as progress

**Found by** the simulator, in seed 327183 of 3ffd04e: a tablet discarded 6,183 bytes of a snapshot, and had merged nothing.

**Cause.** The tablet learnt of a fork between its request for the context and the reply. It saved that chunk and reported its bytes, although any later target discards the chunks from before a fork.

**Wrong guess.** It looked like seed 323337, but no installed download returned.

**Fix.** A download that precedes a fork is not saved any more. The chunk is still transferred for nothing, since a fork changes the meaning of a context. [So were all later chunks of its request](fork-discards-rest-of-download.md).

**Cost.** None known.

**Test.** `TestChunkAfterAForkIsNotReportedAsSaved`. The seed passes on 3ffd04e with this change alone.
