# Running the regression tests in CI, in less time

**Problem.** At 47eee03, CI took 20 to 24 minutes on 32 cores, and ran 9 of the 437 cases. Its longest step was the syncer under the race detector, which overlapped all others.

## Where the time went

These are CPU times of one process per test, on three cores of a busy machine. Each test was stopped at 12 s, which eight reached.

| Package | Tests | CPU time, s |
|---|---|---|
| `syncer` | 515 | 245 |
| root | 200 | 145 |
| `store` | 257 | 128 |
| `snapshot` | 61 | 84 |

Five tests of the syncer took 4 to 155 s of CPU time under the race detector. The four that had finished without it took 7 to 14 times as long. That makes about 2,500 s for the package, or 80 s on 32 cores,
so neither the sum nor one test explains 20 minutes. Under the race detector Pebble calls `debug.Stack` for each iterator, and the Go runtime prints a stack under one lock per process.
That this lock serializes the package is inferred from the source; it was not profiled on 32 cores.

Eight simulator seeds took 0.1 to 25 s each, and 7 s on average. One defect needed 78 seeds, and five others at most 11 s on three cores.

## Options

| Option | Result |
|---|---|
| One process per test under the race detector | Chosen, for the root, `syncer`, `store` and `snapshot`. It drops no check. |
| A patched Pebble without the stacks | Not tried. It needs a copy of the module, and removes Pebble's report of leaked iterators. |
| Stages that each wait for their slowest step | Replaced. All Go steps start at once, and those without real timeouts have the lowest priority. |
| A variable or a call in each long test | `TestMain` reads a variable before the test cache records it, so a cached short run would pass for a long one. A build tag and one list avoid that, and the race runner starts that list first. |
| Several processes for the simulator's defects | Chosen. With 32 seeds at once for one defect after another, most of the work was discarded: on a busy machine that step had used 67 minutes of CPU time and 21 GB, and was the only one still running after 19 minutes. A search now starts with 3 seeds, and widens to 12. |

The migration's two tests that fail each write in turn had not finished under the race detector after 6 minutes, when every other Go step had. They are sequential, and now run only without it.

## The cases

One run of all cases at 47eee03, with 26 jobs at a load average of 20 to 110, had 429 passes and the 8 expected failures. They took about 14,500 s in sum, much of it waiting.
CI now runs all but 13 of them. Fourteen long ones start first, and 16 whose verdict is a duration run last, on half as many jobs. Those 16 were chosen by reading, and are model-labelled.
One run says little about a case that fails once in a hundred.

**Wrong guess.** A few slow tests were expected to bound the race detector's step. The slowest takes under three minutes alone.
