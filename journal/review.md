# Faults found by use and by reading

The fault tests cover the protocol, and not the platform or a user's mistakes. Those faults were found by using the binary and the
packages from the README and docs/ alone, and by reading the code against the source of its libraries. Each is fixed, with a test.

## Platform and operations

| Fault | Found by | Fix |
|---|---|---|
| On Android and FAT, no checkpoint could succeed. They refuse hard links with a permission error, and Pebble's `LinkOrCopy`, which ingestion uses, does not copy after one. | Pebble's source | Ingestion renames its tables; backup and salvage copy. Tested on a file system that refuses links, not on a device. |
| `serve` on a directory with another program's `log/`, `index/` or `backup/` removed those files, and `init` accepted any directory. An archive saved under `DATA/backup/` was deleted at the next start. | `init` beside a file, then reading | Both refuse such a directory. The links of a backup are in `links.tmp/`. |
| A backup had no revocations, so a fleet restored as a whole accepted a stolen device again. | `tar t` | The archive has them. |
| A node was `current` between the handshake and the peer's first announcement, when its lag read 0. That could end `status --until-current` early. | Reading | A peer counts once it has announced. |
| With `--data` on a copy of a running node's directory, commands went to the original node, writes too. | `cp -r` | The client sends the directory's identity, and any other node refuses. |
| Data files had mode 0644, and only their directories protected them. | `ls -l` | Files are 0600, and a start resets the subdirectories to 0700. |
| `mobile` set no memory limit, which an app cannot do itself; had no listener, so tablets without a relay never met; and could not seed from a backup. | Reading | It has the defaults of `dagkv serve`, and `Restore`. |
| A revoked device, or one with another dataset, was told to check the network. The certificate's expiry time was not in the status or the metrics. | Use | `refusal` selects the action. The expiry time has a field, a metric and an alert. |
| The runbook for a lost block discarded data. A start that found one unreplicated block damaged staged the 50,001 intact writes after it, and the export held none of them. | Running the runbook | `export --staged`, whose output `import` reads. |
| `?wait=relay` never returned on a tablet whose path to a relay led through other tablets. | Reading | A query goes up the tree once a second while a writer waits. |
| A node whose peers had all pruned what it lacked reported only its lag, with no action. | Wiping a fleet's only relay | The fetch ends with its own reason, and health is `behind_horizon`. |
| A gzipped backup was "not a dagkv backup". | Use | `restore` reads it. |

## Users' mistakes

These came from misspellings, unset variables, symbolic links, the wrong backup and a mixed fleet.

| Fault | Found by | Fix |
|---|---|---|
| A node of an earlier commit dropped an upgraded relay every second, at the barrier's new message kinds. The fixtures passed, since they check only what a new node reads. | Running both binaries | ALPN `dagkv/2` enables those kinds. A barrier asks an older relay with `headsRequest`. A field in `hello` was no option: the old decoder refuses trailing bytes. |
| `DELETE /v1/kv/a?b` deleted `a`. A condition in the query, at the top of a batch or as `ifVersion` was ignored. A PUT with `Content-Range` stored the fragment. | Use | Each gets 400. |
| `{"value": "", "deleted": true}` was imported as an empty value. | Use | With a version it is a delete, and otherwise an error. |
| A failed backup through a symbolic link truncated the earlier one, and no output file's rename was synced. `enroll --force` could replace the CA key. | Reading | One `fileutil.Publish` for outputs and secrets; a CA key is never an output. |
| `status --until-current` returned while up to 500 local writes were on no peer. | Reading | It waits for them. A test for 0 would starve under live writes, so the status has `replicated_blocks`. |
| An EventSource, or a mobile subscription, that ended before its first event resumed at the present and skipped writes. | Reading | Both get the start cursor. The extra `id` needs the `Accept` header, since a simple parser may expect data after each. |
| A relay restored from a pruned tablet was `current`, although no device could join through it. | Use | A warning in `backup`, in the health and in the alerts. A new health code would have made `--until-current` hang. |
| The runbook's exports dropped the losing versions of conflicts, and `get` did not mention an edit behind a winning tombstone. | Reading | `export --conflicts`; `get` warns. |
| At the open file limit, reads and `verify` reported intact data as damaged. | `ulimit -n 128` | They name the limit. `damaged_blocks` may still count those packs until their recheck. |
| Two devices with one name disconnected each other with no message. | Use | The relay warns when a replaced process returns, which no restart explains. |
| With `DAGKV_DATA` set, `--api` sent the local token to any address. The client took a web page for a value or a backup. | Reading | Both are errors. |
| On a pruned tablet, 64 waits for stored or repeated blocks kept all others from the horizon check. | Reading | The limit applies after the filter. |
| A `datastore` batch decided a delete before its commit. | Reading | It decides at the commit. |

## Checked, and correct

- Every command and request of the reference, with the keys `a//b`, `..`, `%2F`, NUL and 1,024 bytes, empty values, each size limit and
  the conditions; joining without discovery; a copied directory; seeding; a withheld block; a watch across `kill -9`; the demo.
- `VerifyConnection` runs on resumed sessions at both ends, and admission repeats the revocation check.
- zstd's output is capped by the buffer that the declared size selects.
- `net/http` clears a handler's write deadline between requests, and no read deadline is set after the end of a body.
- Go's `Sync` is `F_FULLFSYNC` on macOS. The directory lock is taken on a canonical path, since a POSIX lock belongs to the process.
- A run's range deletions do not cover its own keys, since an ingestion has one sequence number. A cloned iterator keeps its parent's files.
- go-datastore's `Combinations` subtest is a real check through autobatch, which flushes before each query.
- 49 variants of an import file and a names file, in other encodings, line endings and layouts, were read correctly or refused with the cause.
- The tests of the node, store, snapshots, sync, transport and API pass with `GOARCH=386`, which stands in for a 32-bit tablet.
- Windows refuses to remove or rename an open file. An instrumented in-memory file system showed two such calls in the tests: the cleanup of a failed index run, whose
  error is ignored, and that of a backup's links, which no longer fails the backup.

## Left as it is

- Windows got its fsync of a directory [later](bugs/windows-directories-are-not-flushed.md). macOS, Windows and Android are built, not run.
- A restore that overwrites the files in place keeps their identity. As with a disk image, only a peer detects it.
- A node whose data directory is deleted while it runs still acknowledges writes into its open log file. As with a destroyed disk, only peers keep them.

## Design

The imports already pointed one way; a test now reads the layers from docs/architecture.md. The fixtures are listed in docs/formats.md.
The store rebuilds an index that it cannot read, so a fixture that merely opens proves little: a test also requires that nothing was salvaged.
