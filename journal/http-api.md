# The HTTP API and the CLI

The goal was a layer that adds no wrong answer, keeps a tablet near its 96 MiB, and is not the bottleneck of an import.
All figures are from a 32-core AMD EPYC virtual machine with other work on it (load average mostly 25 to 140).
Ratios within a table are more reliable than the times.

## JSON

An import parses 2 million work orders whose values are themselves JSON, so they are full of escapes. One line of 443 B,
three runs each:

| Library | Decode, µs | Encode, µs | Invalid UTF-8 in a value |
|---|---|---|---|
| `encoding/json` | 6.2 to 7.2 | 2.3 to 2.5 | no error |
| `segmentio/encoding` | 4.4 to 4.7 | 2.2 to 2.4 | no error |
| `goccy/go-json` | 2.0 to 2.1 | 1.3 to 1.6 | no error |
| `go-json-experiment/json` (json/v2), into a struct | 3.8 to 4.1 | | error |
| the same, by tokens (chosen) | 2.8 to 3.1 | 0.7 to 1.1 | error |

The last column decided. A file saved as Latin-1 would import without an error under the first three, with values that
are not what the user meant. Reading tokens gains a quarter over the struct, because a value is unescaped straight into
its final slice. `go test -bench . ./internal/httpapi/protocol` measures the last row.

The parser runs on its own goroutine. The first guess was that it would need several. It does not: in a profile of an
import it takes a third of a core, while the store's commit goroutine is saturated (43% of it is zstd).

## What HTTP adds to a call

`go test -bench . ./client`, one caller, range of three runs, in ms. A batch or scan has 1,000 small values or 3 large ones.

| Call | 600 B, direct | 600 B, HTTP | 1 MiB, direct | 1 MiB, HTTP |
|---|---|---|---|---|
| get | 0.004 to 0.005 | 0.30 to 0.50 | 0.9 to 1.1 | 2.5 to 4.0 |
| put | 0.7 to 1.6 | 2.6 to 3.8 | 11 to 15 | 17 to 19 |
| batch | 17 to 19 | 30 to 37 | 67 to 85 | 101 to 110 |
| scan | 2.9 to 3.0 | 8.5 to 11.6 | 1.5 to 2.0 | 23 to 36 |
| put until its watch event | 1.1 to 1.6 | 2.1 to 3.4 | 19 to 27 | 34 to 40 |

The largest remaining gap is large values in JSON: about 8 ms per MiB, to escape on one side and unescape on the other.
Single values travel raw for that reason, and `export` and `scan --json` copy the response without parsing it.

With `wrk` and 64 connections: 31,000 gets/s and 39,000 status requests/s. Durable puts of random keys ran at 13,500/s on
a relay and 7,100/s on a tablet, and puts of one key at 2,700/s to 10,600/s from run to run.

The CLI on a tablet, mean of 15 runs, in ms:

| Command | Small | Large |
|---|---|---|
| `--version` (process start) | 13 | |
| `status` | 18 | |
| `get` | 19 | 29 (1 MiB) |
| `put` | 23 | 43 (1 MiB) |
| `batch` | | 225 (6,000 operations, 4 MB) |
| `scan` | 18 (1 record) | |
| `import` | 19 (1 line) | |

Whole datasets, single runs:

| Command | Input | Time | Peak RSS |
|---|---|---|---|
| `import`, relay | 2M records, 1.36 GB | 36.5 s | 124 MiB |
| `import`, tablet | the same | 38.7 s | 79 MiB |
| `export`, relay | the same; directly after the import, then again | 17.8 s, 10.6 s | 255 MiB |
| `scan` as text, relay | the same | 11.6 s | |
| `import` and `export`, tablet | 200 values of 1 MiB | 3.7 s and 2.2 s | 83 MiB |
| `watch --json` during an import | 200,000 events | ends 0.12 s after the import | |
| `fleet enroll` | 4,000 devices | 2.9 s | |

The first tablet import had not finished after 8 minutes. The soft memory limit was the suspect, but `GOMEMLIMIT=off`
changed nothing: each lookup read a Bloom filter block from disk again. The figure above is from after the index moved to
smaller tables.

## Memory

The first version gave only request bodies a byte budget. That held 200 concurrent 1 MiB puts at 77 MiB and 32 concurrent
4 MB batches at 81 MiB. Reads were overlooked: 200 concurrent gets of a 1 MiB value took a tablet to 391 MiB.

A read's size is known only after the read. Waiting for the budget while holding the value bounds nothing, and waiting
while holding a read slot blocks small reads behind large ones. So a read that finds the budget exhausted drops its value,
waits, and reads again. On 2 cores, run alternately:

| | Peak RSS, MiB | Gets/s |
|---|---|---|
| no response budget | 143, 126, 151 | 355, 322, 225 |
| response budget | 99, 69, 63 | 304, 255, 211 |

It costs 6% to 21% of the throughput in that overload. On 32 cores the peak fell from 391 to 116 MiB, so the worst runs
are still above 96 MiB.

Watches were overlooked next. Each kept its own decoded pack, even when idle, and the JSON form of its whole record. A budget
would let a stalled client delay the others, so a watcher now drops its pack when idle and shares large ones, two read at a time, and
large values are encoded in pieces. These figures, one run each, are from a first version with weak pointers, after which a backlog read slowly near the memory limit:

| Tablet's peak RSS, MiB | Before | After |
|---|---|---|
| 100 watches that are never read, 1 MiB values | 514 | 187 |
| 100 such scans | 185 | 173 |
| 500 watches on an unused prefix, during an import | 185 | 87 |

One watcher ran at 115k, 101k and 120k events/s before, and at 109k, 107k and 94k after. What remains is each stream's current value.

## The status page's credential

Every path except the two probes needs the token, and a browser's address bar cannot send a header.

| Option | Why not |
|---|---|
| Serve the empty page without the token | It breaks the rule, and the page must still get the token from somewhere. |
| HTTP Basic, with the token as password | The browser then holds the full token, and attaches it to requests by itself. |
| A link that sets a cookie | Cookies ignore ports, so every other service on localhost receives it. |
| The token in the link | It grants writes, and lands in history and screenshots. |

The link carries an HMAC of the token instead. It reads the status and the names of conflicting keys, and nothing else.
Since the browser attaches nothing by itself, another site cannot make an authorized request.

## Mistakes

- The client encoded the conditions that existed when it was written. When `Operation` gained `IfVersions`, a write with
  only that condition became unconditional. A test now walks the fields of `Operation` by reflection.
- "Current" tolerates 500 blocks of lag, because the lag is never zero under load. After an import, 500 blocks are 500,000
  records, so `status --until-current` could return far too early. It now also waits for the blocks then in flight.
