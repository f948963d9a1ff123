# A fill of many siblings advanced by one block per round trip

**Found by** the simulator, in seed 323619 of 3ffd04e: after 60 s a relay still lacked 461 blocks of its holes.

**Cause.** `selectAncestors` reserved the bytes of an external parent for each pending block, including the 256 requested ones, which take no room unless they are sent.
That exceeded the 8 KiB of a connection's first pack, so the reply had one block. The limit grows with the bytes sent, here by 100 B per round trip, and the connections lasted 3 s.

**Fix.** It reserves those bytes only for the parents of selected blocks.

**Wrong guess.** The run's fork and damage played no part.

**Cost.** None known.

**Test.** `TestFirstFillReplyHasManyOfTheRequestedBlocks`: 256 siblings take 16 requests, where they took 100. The seed passes.
