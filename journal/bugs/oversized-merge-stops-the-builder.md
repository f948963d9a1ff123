# A merge beyond the writer limit stopped the builder

**Found by** a model tester of the core.

**Symptom.** The catalog stopped at 1.48 million blocks in one run, and at 2.22 million in another.

**Cause.** The merge failed each time, which ended all jobs and delayed the builder by up to 10 minutes. With the lag that followed, the merge was smaller than the cut, and so went first again.

**Fix.** The builder ends only that job. It remembers the first input and the last cut, and skips each merge that includes those.

**Other places.** The limits of authors and of a header's size take the same path. A single cut beyond a limit still fails: that is a dataset without layers.

**Cost.** The inputs stay separate, so the chain from the empty state grows by about a layer for each million writers. A restart tries each such merge once more.

**Tests.** `TestMergeBeyondTheWriterLimitStopsNoOtherJob`.
