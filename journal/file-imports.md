# Importing files: check first, then save

## Problem

The converters for `json`, `couchdb`, `mongodb` and `etcd` streamed each record to the node as soon as they had read it. But a later part of a file can change
what an earlier part means: `"dry_run": true` after `operations`, a dump's `error`, `--keys-only` (no record has a value), a second `_id` with the same text.
Each had its own buffer with its own limit, and each limit was a way to save a file that was then refused. An envelope was recognized by its first member,
so `jq -S` made an etcd dump unreadable. A CouchDB row with `"doc": null` counted as a delete, so a view with linked documents deleted live keys and exited with 0.

## Decision

Every converted format is written whole to a temporary file, and sent only if nothing was refused. That replaced the three buffering writers.
JSON Lines still stream, since each line stands alone. The cost is temporary disk space, and that an endless CouchDB feed saves nothing until it ends.

Reading a regular file twice would need no temporary file, but a pipe cannot be read twice, and the file could change between the passes.

The temporary file has blank lines, so that an operation's line number is that of its CSV row. The node's errors then need no translation.

## Finding duplicate keys

Two rows with one key lose one of them silently, so the check needs a set of all keys. Figures are for a CSV file of 2,000,000 rows and 183 MB with random keys,
one run each, on a machine with other load. They cover the check alone.

| Index | CPU time | Peak resident memory |
|---|---|---|
| Pebble, one `Get` and one `Set` per row, no log, Bloom filters | 47.1 s | 289 MB |
| 16 bytes per row in 256 buckets of a temporary file, each sorted at the end | 3.8 s | 48 MB |

I expected Pebble to cost 2 µs per row and 40 MB, and chose it to avoid own code. It cost ten times that; I did not profile it.
The buckets take 70 lines. Their memory is 4 MiB and about a tenth of a byte per row; 100,000 rows peak at 40 MB. A map in memory was not tried, since it grows with the file.
The whole import took 17.6 s, most of it in the node. 1,000,000 MongoDB documents (147 MB) took 4.8 s of CPU time in the command, and 47 MB.

## Comparing with the previous file

`--previous` converts both files, and looks up each row's key in the sorted entries of the earlier one, 64 entries per read. Sorting both files by key and merging them would save those reads,
but the node's errors would no longer name a line of the file. Two files of 2,000,000 rows, of which 1% differed, took 30 s, 26 s of CPU time and 64 MB.
A key may occur only once in the new file: a second row would be compared with the old file, and so would leave the first row's changes in place.

## What is guessed, and what is refused

- The separator is the one that gives the header the columns of `--key`. Counting separators fails on `id;weight, kg`.
- An encoding is never guessed. Windows-1250 and Windows-1252 accept the same bytes and give different letters, so invalid UTF-8 is refused with the advice `--encoding`.
- A row with a further empty cell is refused. It looks harmless, but it is what an unquoted comma produces when the last column is empty.
- `encoding/csv`'s `LazyQuotes` would accept `12" pipe`, and would also let an unclosed quote swallow the following rows. It is off.
- Every cell is a string. Typing by content turns `007` into 7 and gives one column two types.

A generator of file variants (74 of a CSV sample, 125 of three JSON samples) found one silent misread: a row of totals became the document `Total`.
It also found `{id}` refused for the header `ID`. Both are fixed. A row of totals under another word is still imported.

## Checked against the tools

etcd 3.4.16 and mongoexport 100.13.0 wrote the files in `internal/importfile/testdata`. They showed that `etcdctl del --prev-kv` has a header and no `count`, which had passed as an empty result,
and that relaxed mode writes the `_id` 8.0 where canonical mode writes `{"$numberDouble": "8.0"}`. The key is the same in both modes, except for an `_id` that is an object.
No CouchDB server was available. Its forms follow its documentation; those of couchbackup and pouchdb-dump were not checked against their output.
