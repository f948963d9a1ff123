# Many gaps stall the sweep, and their fetch

**Found by** a model tester of sync, with `cases/transfers/many_gaps_stall_sweep.py`.

**How it showed.** Gaps that filled in two rounds took 110 s of CPU time without traffic. With 2,000 gaps, the tablet did not even fetch those of the first round within 60 s.

**Cause.** The sweep guessed that the pack which filled the last gap fills the next. If consecutive gaps were in different packs, it decoded all later packs once per gap.
And a request always listed the oldest 1,024 missing blocks. Those that stayed unreadable filled the list, and the sender took the others for stored.

**Fix.** The sweep looks up which packs have the staged parents of a pack that is not ready, and examines those. Requests list the missing blocks in turn, and a stream restarts until a whole turn has filled no gap.

**Cost.** Up to four more packs are read per step of the sweep. A node with over 1,024 gaps sends a few more requests after each one that fills a gap.

**Tests.** `TestSweepOfGapsThatFillInTwoRoundsIsLinear`, `TestGapsBeyondTheListOfOneRequestAreFetched`.
