# The structure of the sync code

## Problem

At commit fbfa372, `syncer` was one package of 6,981 lines. `Session` had 169 fields, counting those of its inner structs, and 43 of
them were booleans. 17 files used the scheduler's record of a peer. One `Message` struct served 36 kinds, and its `flag` had six meanings.
Each failed fault test had added a flag, a timer or a message, and three bugs were found where two such additions overlapped.

## Method

The simulator prints a digest of all frames and logs for each seed. Each extraction and rename left all 400 unchanged, and each change of
behaviour is a commit of its own. `wire` first got a throwaway positional codec with the old bytes (7c35ae9), only so that this check could
cover the move of every call site.

## Messages

| Option | Outcome |
|---|---|
| Positional fields, as before | Smallest. But trailing bytes were refused, so five new kinds had already needed a new ALPN name and five branches for old peers. |
| `protoc` and generated code | Not built. It adds a build step, makes each 16-byte ID a slice, and cannot limit a list while it is decoded. |
| Struct tags and reflection | Not built. A tag cannot name a limit's constant. |
| One `listFields` per message, on `protowire` | Chosen. Encoding, decoding, limits and transcripts come from one line per field. A test fills every struct by reflection, so a field without its line fails. |

`PackStart` and `Fragment` keep untagged sizes. The old flag byte of `PackStart` became the length of its tagged fields, so a live pack's
framing is as long as before. What tags cost, in `fleetsim -relays 4 -tablets 200`, in kB/s:

| Writes per second | Direction | fbfa372 | Tagged (5c41f40) |
|---|---|---|---|
| 250 | Into a tablet; out of it | 22.8; 2.97 | 22.8; 2.99 |
| 250 | Into a relay; out of it | 191.5; 1,180.5 | 192.2; 1,181.1 |
| 1 | Into a relay; out of it | 10.9; 32.0 | 11.3; 32.4 |

The hexadecimal transcripts played an old relay to a new tablet, and went with the old protocol. The readable ones showed at first
sight that a fetch listed a missing block twice.

## Packages

| Package | Boundary | Rejected |
|---|---|---|
| `schedule` | The caller sets a peer's `Link` and `Offer`, reports events, and runs the returned actions. | A callback to look up claimed blocks, which would have hidden I/O in the state machine. The caller checks each block instead. |
| `transfer` | A `Sender` sees its session through `Host`. The part that other goroutines write has its own lock, which is never held during a call of the host. | Sharing the replica's mutex, which would have left the fields open to every file. |

Two flags for an outdated fetch turned out to be one, and `wasFollowing` is a phase. A fetch's counters and flags are one struct
that each start replaces, so none can be left over.

## Merged mechanisms

| Before | After |
|---|---|
| Confirmations, gap probes, relay queries and six query kinds, with replies routed by kind | `Query` and `Answer` with a request ID. Eight kinds of message became two. Claims remain a predicate, since they share the table of open queries and the bitmap. |
| A reply from a distant relay went to every subscriber that had ever asked. | Each hop keeps the open query, at most 48, and refuses it if its upstream disconnects. |
| A repair read a private stream of canonical bytes, which resumed from memory. | It is a pack, so it is compressed, flow-controlled and resumed from the partial set, also after a restart. |
| One cache for live packs and one for backlog packs | One LRU by log range. A live entry no longer keeps its decoded blocks. |
| `SetFaults` turned both caches off, and the packer checked each block. | It wraps the block reader and clears the cache. The reader returns the part of a stored pack that may be sent. |

These were measured only together. Seeds 1 to 400 had 13,878 duplicates in 4.06 million received blocks before, and 13,103 in 4.09 million
after, with the same convergence times: p50 1.2 s, p99 7.1 s. Three runs of that `fleetsim` for 10 simulated seconds took
12.7, 13.3 and 13.6 s of CPU time before, and 13.0, 13.3 and 13.4 s after, on a shared machine.

A wrong guess: the repair first hashed the blocks of a resolved pack again, but resolving returns a large pack's values to a pool. Small
blocks passed, and only the test with a 1 MiB value failed.

## Guards that had no test

| Guard | The test that fails without it |
|---|---|
| `awaitsRoot` | `TestRelayWaitsForTheRootOfABetterTree`. It checks the wait; no test shows duplicates that only this guard prevents. |
| `deliversBacklog` | `TestRelayAsksBeforeItForwardsATabletsBacklog`: 128 duplicates instead of 0 |
| `mayOverlap` | `TestUpstreamWaitsOnlyForClaimsOfRelays` |

## Deleted

Their last commit is fbfa372.

| What | Size |
|---|---|
| The support for `dagkv/1`, which no release needed | Five branches and two tests |
| The positional codec and its transcripts | 317 lines; 102 kB of hexadecimal |
| The repair stream, and the relay queries | Two kinds of message each |
| The AVX-512 hashing and sorting, which no tablet runs | 362 lines. A loopback catch-up on 6 vCPUs ran at 421,000 writes/s with it, and 316,000 without. |
| `pack/borrow.go`, which decoded into pooled buffers | It had gained no speed. Without it, and with dots, a catch-up's peak RSS is 85 to 86 MiB against 80 to 83. |
| The process-wide counters in `pack` and `snapshot` | The memory limit is process-wide, so one pair of counters remains, in `syncer`. |
