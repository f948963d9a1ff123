# One of two tablets with the same name never synced

**Found by** a model tester. It failed 4 of 12 runs at 2bb644c, and 7 of 36 with layers.

**Symptom.** Two tablets from one image acknowledged writes. One then stayed `reconnecting` for over a minute, and its writes reached nobody.

**Cause.** A relay keeps one link per name, and a new process replaces it. A dialler redials at once after a link that has lasted or carried data, and backs off after any other.
So the tablet that had once held its link for long returned within milliseconds each time, and ended the other's link before that had synced. The other's backoff then grew, which gave the first a long link again.

**Fix.** A process that returns after another of its name has replaced it is refused until that link is 5 s old. A restarted process has a new incarnation, and does not wait.

**A wrong guess.** The case passed 13 of 13 runs with layers, and I took it for fixed. It failed again on a less loaded machine.

**Cost.** Only for a shared name: each tablet waits up to 5 s and one backoff for its turn. Three processes with one name are not detected as such.

**Tests.** `TestProcessesWithOneNameTakeTurns`; `tablets_with_one_name_strand_writes`, which passed 42 of 42 runs.
