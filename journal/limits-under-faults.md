# The faster system at its limits, under faults

## The questions

The layers and the shared packs changed how a return works. Three questions about them need several machines:

| Question | Why one machine cannot answer it | Machines |
|---|---|---|
| Does a real power loss during a cut, a download or an installation of layers lose a write or show an old one? | A kill keeps the page cache. The power of whole machines must fail while others go on. | 4 with 4 cores, 8 minutes |
| Does a depot of 67 tablets with 256 MB return to 2 million orders while its relay is killed, paused and wiped? | On one machine it took over 7 minutes, at a load of 150 on 32 cores. That run cannot separate the product from the machine. | 5 with 8 cores, 15 minutes a run |
| Does `audit-1000` keep every promise with other seeds than the one that the changes were tuned on? | 1,000 nodes need about 80 cores. | 27 with 8 cores, 8 minutes a seed |

## The answers, at 4028846b

The machines are virtual, and their traffic passes through tunnels. Each row is one run, and the fleet's checker read its whole record.

| Run | Faults | Checks | Result |
|---|---|---|---|
| `power-loss-layers` | 18 power losses of a machine with 10 nodes; 64 plans of layers and 47 installations | 1.3 million reads, 454,000 of acknowledged writes | No violation |
| `audit-1000`, seed 4101 | The scenario's | All promises | No violation. The slowest failovers took 27 s after a kill and 28 s after a pause, on links that also go silent. |
| The same, seed 4102 | The same | 2.3 million reads | No violation; 23 s and 37 s |
| `depot-returns`, 5 machines | The relay is killed, paused and wiped | 942,000 reads | No violation. All 67 tablets were within 1,400 blocks of the fleet 50 s after their return to the killed relay. |
| The same on one machine, at a load of 150 on 32 cores | The same | The same | [A collapse](bugs/key-ranges-replace-layers-under-load.md): the relays got about half a core, and the median tablet was behind for 7 minutes. |

In that last run the wiped relay also took over 30 s, and then 26 s, for a scan of 1,161 keys just after its refill. It did not recur on idle machines, and is not traced.
A guess is that each value cost the decoding of a large pack.

## Random delays of locks and fsyncs

A build that delays each fsync by up to 30 ms, and one `Mutex.Lock` in 20,000 by up to 100 ms, ran the 176 quick cases that are new since the fourth release.
167 passed, and 8 showed their expected failure. `wiped_relay_omits_cached_attachments` exceeded its 120 s for the upload of 6,000 attachments.
Its set-up had taken 345 s to store them, so the delays probably explain that.
