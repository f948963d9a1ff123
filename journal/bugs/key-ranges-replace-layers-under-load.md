# A returning depot takes key ranges instead of layers, and stays behind

## Found by

A run of `scenarios/depot-returns.yaml` on an overloaded machine.

## Symptom

67 tablets returned to 2 million orders, and their three relays had about half a core each. The tablets fell further behind for as long as the writes went on, and most needed over two minutes after those had ended.
They started 50 downloads by key ranges, and changed the sender 240 times because "a snapshot is slow".

## Cause

From a backlog of 16 MiB on, a relay compared only bytes. Under a Zipf load the changed keys took 5 MB, and the layers, which repeat hot keys, several times that. So it chose key ranges.
But each such download scans all 2 million keys, and the tablets of a relay wait for each other's scans. Meanwhile the backlog of the others grows past 16 MiB, and they join the queue.

## Fix

A download by key ranges also counts as an eighth of the layers from the empty state, which grow with the state that it scans. The eighth is a first guess, and no other share was tried.

## Measurements

One run for each cell, on 5 machines with 8 cores. The two builds exchanged their machines between the second and the third row.

| Missed writes; relays | Before | After |
|---|---|---|
| 25,000, and 25,000 offline ones; 0.4 cores | No key ranges. Nine in ten within 5,000 blocks after 60 s | No key ranges, so the change had no part; after 180 s. That is the spread between runs and machines. |
| 160,000; 2 cores | 19 by key ranges. The last was current after 70 s, and the relays used 1.1 to 1.4 cores. | None. 80 s, and 0.5 to 1.0 cores |
| 160,000; 0.5 cores | 23 began key ranges, and 5 finished. After 200 s the median tablet was 49,000 blocks behind, and the last 208,000. | None. The median was 1,300 behind after 70 s, and the last 12,000 after 160 s. |

The first row was a wrong guess at the trigger: its backlog stayed below 16 MiB.

## Other places

A relay that has no usable layers still chooses between blocks and key ranges by bytes alone. Both cost it time for each tablet there.

## Cost

A tablet may receive layers that exceed the key ranges by about a sixth of the whole state's layers. The bytes were not compared in these runs.
With half a core, the last tablets still need over 60 s.

## Tests

`TestRelayChargesKeyRangesForTheScanOfTheWholeState`, and the scenario `depot-returns-slow-relays`.
