# The limits in the documents

The documents of the second release (caf0db8) had 62 limits: places where they promise less than the five guarantees. E1 to E62 number them in the order of the guarantees.
A model compared each with the documents, the journal and parts of the code at 430ecb3. It ran what the last section lists; the other verdicts come from reading.
"No fix" means that the reason holds for any design. Everything else that loses data, gives a wrong answer or stalls is an open bug, and is in the [known issues](../docs/known-issues.md).

## No fix is possible

| Limit | What happens | Why no design avoids it |
|---|---|---|
| E1, E2 | A disk that ignores fsync, such as F2FS with `nobarrier`, loses writes at a power loss. | Offline, the disk is the only place for a write, and software cannot see that its acknowledgement was false. |
| E3 | A call that timed out or lost its connection may have saved its write. | The reply can always be lost after the commit. |
| E4, E5, E7 | A write, or a part of the history, is lost with its last copy. | Nothing is left to read it from. A copy elsewhere before each return would end offline writes; `wait=relay` offers that per write. |
| E6, E8 | Above a destroyed block, own writes are reissued with new versions, and others' stay staged. | Their hashes name an ancestor that no longer exists. Showing the same blocks would break guarantee 2. |
| E15 | Feeds, key histories and reverts end where blocks are gone. A revert follows the author's clock, and misses later arrivals. | The blocks are the only record. An offline author has no other clock, and a write that has not arrived is unknown. |
| E16 | Conditions are local, and concurrent edits become conflicts. | Two devices that accept writes in a partition cannot exclude each other. |
| E17 | A read of damaged data fails until the repair. | The alternative is a wrong answer. |
| E19, E21 | An emptied disk or a restored image serves old values if no peer in reach remembers the device. | Its bytes equal those of a new device, or of a normal restart, and both must serve. |
| E22 | A rollback to just before the last announcement can go unnoticed. | Closing the interval needs a peer's acknowledgement before each read, which an offline device cannot get. |
| E23 | `force-ready` or a new name gives older reads. | The operator asks for exactly that, in place of the next row. |
| E5, E24, E25, E26, E39 | A wiped, restored or damaged device waits for absent devices, without a timeout. A node whose sync is off does not converge. | An absent device may hold the only copy of what the node has shown. Any timeout would break guarantee 3. |
| E27 | `after=CID` needs a peer once the block is pruned. | A hash says nothing about a history that is no longer stored. A `position` works offline. |
| E28, E31 | Data in flight, not yet fsynced or damaged is sent again. | The receiver does not have it. |
| E34, E35 | A backlog that exceeds 60 s of the link takes longer. | No protocol beats the link's rate. |
| E40 | A node whose live data exceeds its disk fetches nothing. | Every replica holds every key. |
| E54 | An expired tablet, or one that a fast clock takes for expired, does not sync. | A node has only its own clock, and admitting expired certificates would void the expiry. The tablet keeps its writes. |
| E55 | mDNS needs a listener and the platform's permission. | The operating system drops the packets otherwise. |
| E56 | A revoked device is admitted by a peer that has not heard of it, and a flood can fill a link. | No message crosses a partition, and a receiver cannot refuse packets before they have used its link. |

## Open bugs

The known issues name the test of each. The rows without a number were found after the second release.

| Limit | What still holds | What a fix needs |
|---|---|---|
| E9 | A snapshot removes staged format 1 or forked blocks that it cannot place. They stay exportable, and [merge once they prove to be new](bugs/unplaced-blocks-never-merge.md). | Asking other peers about them. |
| E10, E11 | Under a fork that no node can see, writes can be lost, or shown without their ancestors. The author now checks counts against its hashes, and a download compares the newest versions, which narrows this. | A hash for every pruned block, or a copy of every dropped version. [No state of bounded size](bugs/write-lost-under-hidden-fork.md#why-the-rest-stays-open) finds every fork. That is no proof that no other fix exists. |
| E12, E43 | After a fork or `finish-upgrade`, an inexact node shows false conflicts, and its count may be low. Equal digests then do not imply equal states. | The same. For format 1 the false conflicts have become a refusal, `upgrade_needs_relay`, which is a stall. |
| E18 | A wiped device reads backwards if other writes make up its block count. | A mark of heads instead of a count. The part of E19 that concerns relays which meet only through tablets is open too. |
| E19 | Relays that are all restored at once serve before a tablet with newer writes has dialled. | Waiting for every tablet of the backup's device table, so that one absent tablet stops the fleet. |
| E20 | A copy from the last 2 s before a crash is not detected. | A watermark before each visible commit, at two more fsyncs. |
| E29, E52 | Overlapping streams, upgrades and a full disk that drops staged blocks deliver blocks twice. [The audit](audit.md#after-stored-segments-and-purges) has failures 3 to 5, still open. | Not designed. |
| E34 to E38 | Convergence can exceed 60 s although the bytes fit: 26.9 MB took 71 s at 5 Mbit/s, where the link needs 43 s. Dials are up to 20 s apart, a dead idle connection lasts 46 s, and a tablet fetches no blocks during a snapshot. | Less CPU time per key, and shorter timers, which cost battery. |
| E39 | Repeated rebuilds are up to 6 hours apart. | A rebuild whose cost does not need that backoff. |
| E40 | A full tablet misses deletions behind about 20 MB of other new values. Freeing deleted values can need 500 MiB, and a killed node does not start on a full btrfs. | A transfer of the deletions alone, [smaller compactions](disk-space.md#runs-that-outgrow-the-free-space), and a start that [rewrites no record](bugs/start-on-full-disk-after-failed-write.md). |
| E42 | Connections under about 50 kB may make no progress, and the simulator allows three in a row that carry 50 kB. | A discovery whose progress is [on disk](short-connections.md#limits), and repairs likewise. |
| E53 | This release (`dagkv/4`) does not sync with the first two. | Speaking the earlier protocols too. |
| E55 | mDNS uses only IPv4. | An IPv6 socket in `internal/overlay`. |
| E56 | A device with modified software can write under any author, and erase keys through an inflated context. | Signed blocks for the author. For the context, a relay would have to take only blocks from tablets, and could then not be refilled by pruned ones; or a proof for each omitted version. Neither was tried. [A relay's history](../docs/security.md#devices-with-modified-software) restores the keys. |
| E60 | Without BBR, 1% loss makes a catch-up 12 times as slow. | Congestion control in the process, as with QUIC. |
| | A peer's wipe [withdraws no confirmation](bugs/status-trusts-wiped-peer.md) of a forked writer, nor of a pruned write without an entry. | A holder for those confirmations, and a query by hash. |
| | After [a rebuild has reordered the outbox](bugs/rebuild-reorders-outbox.md), a peer's wipe omits some runs. | A salvage that evicts only once it has all entries, in log order. |
| | An [abandoned HTTP write](bugs/abandoned-put-behind-slow-fsync.md) whose close is invisible can overwrite a newer one. | A deadline or a condition from the client, since the node sees an ordinary request. On Windows, a check of the socket. |
| | A version that an inexact node overwrote [returns as a conflict](bugs/overwritten-version-returns-after-adoption.md). | See that entry. |
| | A mirror that starts with a scan [revives deleted keys](bugs/mirror-revives-deleted-keys.md). | A scan that lists tombstones, which such a mirror does not request. |
| | A purged value returns [on an inexact node](bugs/purged-value-returns.md) or [by a reissue](bugs/purged-value-returns.md), and a late edit revives a purged key. | A record of each purged delete, which is the tombstone. |
| | A node forgets a revocation that is [destroyed in both copies](bugs/tablet-forgets-damaged-revocation.md) or [was never saved](bugs/unsaved-revocation-is-confirmed.md), also after [an upgrade on a disk that refuses an empty file](bugs/upgrade-on-full-disk-forgets-revocation.md). | A tablet that admits only relays after such damage would strand its writes in a fleet without relays. A disk that takes no write can keep nothing. |
| | A [failed write](bugs/failed-write-stays-on-disk.md) appears if the disk also refuses its erasure. | Not designed: the disk has the same bytes as after a saved write. |
| | [The probe](bugs/read-outage-deletes-writes.md) takes bad first pages for a read outage, and on macOS and Windows an outage for damage. | Probes of further pages, and uncached reads on those systems. |
| | A recovery waits for [unrelated uploads](bugs/unrelated-upload-blocks-recovery.md). | See that entry. |
| | A recovery loses an upload after [six gateway outages](bugs/second-gateway-outage-ends-upload-barrier.md). | See that entry. |
| | A [gateway's restart](bugs/repeated-gateway-restarts-end-upload-barrier.md) goes unnoticed in an upload's first second, counts only four times behind an earlier release, and blocks a recovery in a loop. | See that entry. |
| | A [failing disk](bugs/failing-disk-blocks-recovery-with-many-heads.md) blocks a recovery if its tablets have over 2,048 heads, or a failing disk too. | See that entry. |
| | Unrepaired damage [prevents a backup](bugs/backup-copies-damage.md). | An archive that names its damaged records. |
| | [Without birth times](rollback-detection.md#without-birth-times), a `chmod` looks like a restore. | The inode's generation number, if Android permits that ioctl. |
| | A new CA [revives a relay](bugs/new-ca-revives-revoked-relay.md) on a node that missed its revocation, or is [restored from an earlier backup](bugs/old-backup-revives-relay-after-new-ca.md). | Spreading the old CA's revoked names, which a stolen key could have signed. |
| | `after=CID` needs a peer for an [own block of the first release](bugs/after-misses-own-format-1-block.md) behind that release's snapshot. | Not designed: that release deleted the block's ID. |
| | The root's `wait=relay` [does not cross](bugs/relay-wait-hangs.md) a tablet of an earlier release. | A confirmation in a message that such a tablet forwards. |
| | An index rebuild [discards a saved download](bugs/rebuild-discards-download.md). | See that entry. |
| | A slow snapshot sender [is kept](bugs/lagging-relay-keeps-slow-sender.md) if the faster relays lack many of its blocks, however small. | See that entry. |
| | A change of relay [discards a download](bugs/restart-discards-download.md) that replaces a short backlog. | Not designed. |
| | A stalled handshake [lasts 160 s](bugs/silent-and-stalled-sockets.md), a relay's holes are unlimited, an import [stops at 16,384 heads](bugs/import-with-many-heads.md), and an unreachable block is polled for. | A limit of 10 s on the handshake locks out slow links. The rest is not designed. |

### Open bugs without a test

| Bug | Why it has none |
|---|---|
| The abandoned write on Windows, and the read outage on macOS and Windows | That code does not run on Linux. The test with a proxy shows the same overwrite. |
| 71 s at 5 Mbit/s, and the catch-up without BBR | They are throughputs in real time, which a busy CI machine changes. [The measurements](../docs/performance.md) show them. |
| Freeing deleted values needs 500 MiB | It needs over 500 MiB of runs on a full disk, which is too heavy for CI. |
| The simulator's stalls below | The older seeds no longer reach them. |

## No longer true

| Limit | Now |
|---|---|
| E7, in part | A relay [fills its holes](filled-holes.md) from any peer that stores the blocks, and can then export again. |
| E25, in part | The status names up to 32 awaited tablets, in a fleet of any size. |
| E28, in part | A missing base of an edit costs that value, not a new fetch. |
| E30, in part | A shared chunk goes only to a tablet that has under a tenth of it, where it was 30%. |
| E32, in part | A download is not discarded for lack of space. |
| E38, in part | A download leaves a slow sender: `cases/snapshots/slow_snapshot_sender_is_kept.py`. |
| E41 | An unreadable block is crossed after 15 s. `TestWaitsFitTheConvergenceTime` adds up the waits. |
| E44 to E50 | [The audit](audit.md) names a scripted test for each of these 30 simulator seeds, and all 30 pass. |
| E51 | A stalled tablet no longer changes the relays' sources: `cases/connections/stalled_tablet_reroots_relays.py`. The one later run of 4,060 nodes converged in 4.7 s. |
| E52, in part | `snapshot-all-faults` and `full-disks` passed in the audit's later runs. |
| E62, in part | The simulator tells no node of a fork. |

## Neither a loss, a wrong answer nor a stall

E13 and E14 define what one read or watch event covers, and E57 what `current` means. E30 to E33 are work that is repeated after a snapshot, damage or an operator's command.
E58 and E59 are costs in memory and disk. E61 and E62 are gaps in the tests: no real tablet was measured, and the simulator omits TLS, mDNS and the HTTP API.

## Stalls that the simulator found

These failed in development builds before 0d5ee6e. All of them pass at 430ecb3, but a change to the protocol renumbers the seeds, and no fix is recorded, so they count as open.
Of the seeds 190,001 to 200,000, three failed then, and two did not finish within five minutes. The third failure [is fixed](bugs/current-under-hidden-fork.md). "Inferred" causes come from reading a trace.

| Failure | Cause | Needs a clone | Seeds |
|---|---|---|---|
| Two pruned nodes refuse each other's state until `dagkv finish-upgrade` | A fork makes a block of one node's format 1 witness [ambiguous](exact-merges.md#a-refusal-that-is-not-fixed). | Yes | 189509 |
| A tablet lacks blocks of its connected relay | Not traced. The runs have format 1 blocks and a replaced disk. | Yes | 191945, 196886 |
| A replaced relay stays `recovering` | Inferred: no inexact peer can look up a head of its target. | Yes | 180192 |
| A salvaged relay stays `recovering` | No peer can vouch for its format 1 writes, since the only one has pruned them. | No | 181467 |
| Connections of 50 kB make no progress | Inferred: while routes change, equal nodes with hundreds of heads list them in each fetch. | No | 186694 |
| A tablet does not converge | Inferred: its disk cannot hold the state twice, which an installation needs. | No | 153231 |
| The simulation does not finish | A node retries failing disk operations every millisecond. [One cause](bugs/failed-abandonment-spins.md) is fixed; these seeds were not traced. | | 197460, 197532 |

These seeds fail at 3ffd04e.

| Seed | Failure | Cause |
|---|---|---|
| 324535 | No node has a live version | [Fixed](bugs/any-purge-hides-forks.md) for purges that both nodes have. |
| 329155 | I12: a tablet is `current` without four announced blocks | [Fixed](bugs/restored-branch-has-no-age.md). |
| 329400 | I6: a session has 78 postponed messages | [Fixed](bugs/missing-bases-stall-stream.md). |
| 323619 | I16: after 60 s, a relay has not filled 461 blocks of its holes from a tablet | [Fixed](bugs/fill-sends-one-block-per-request.md). |
| 323806 | I11: a new tablet stays `joining`, with every block of its two ready relays | It waits for a final answer from a third relay, which stays `recovering` and provisional on a full disk. It saw both other relays recover, so `hasCaughtUp` counts neither as an independent peer. That is [fixed](bugs/new-tablet-waits-for-full-relay.md). |
| 322997 | A tablet has 12 staged and 2 missing blocks, and has merged one of those two | [Open](bugs/merged-format-1-block-counts-as-missing.md). |
| 323337 | I5: a relay discards 4,169 bytes of a snapshot, and has merged nothing | It had installed that download 15 s earlier, and resumed it after two power losses, without fetching a chunk. Inferred: `Download.Discard` does not sync the removal, and `IsObsolete` is false, since the target of the download's first sender is not merged. [Fixed since](bugs/installed-download-is-resumed.md). |

Seed 327183 reported a chunk as saved after a fork had made it unusable, which [is fixed](bugs/chunk-after-fork-counts-as-progress.md).

In all, 14 of the seeds 320,001 to 330,000 fail at 3ffd04e. Six of them pass with the two corrected checks of c149f85 alone, and the other eight are those above.

These seeds fail at 5643c14. Seeds 414521, 411803, 414072, 412490 and 413292 fail at ca10ffe too. None reports a lost write, but a run ends at its first failure. Where a row says "passes", a temporary build with the stated change ran all remaining checks.

| Seed | Failure | Cause |
|---|---|---|
| 412604 | A relay lacks 38 blocks of a tablet after 60 s | After clones and reverts, with format 1 blocks, the relay and two tablets report each other as unmergeable. Each has the other's witness, so the simulator does not run `finish-upgrade`. It passes when the simulator does. Inferred: the ambiguous witness of [seed 189509](exact-merges.md#a-refusal-that-is-not-fixed). |
| 414521 | A relay lacks one block of its only tablet after 60 s, and the tablet stays `recovering` | The same refusal between two pruned nodes, after both were reverted, and the same inferred cause. It passes with `finish-upgrade`. |
| 411803 | A relay has every block and is `recovering` at the last check, which has no timeout | Its disk was replaced, and it had caught up. A tablet that remembered the earlier disk first connected 2.3 s before that check, and started another recovery. That ends 0.4 s after the check, and the seed passes if the check waits. |
| 414072 | I8: four connections of 50 kB between two relays make no progress | Blocks and snapshots are withheld, and each connection lasts about 90 s. The last carries no block: only queries for the withheld blocks, refused snapshots, keepalives, gossip and a fetch with 255 heads. Inferred: nothing could be transferred. The earlier connections were not traced, and the run ends before the checks of convergence. |
| 412490, 413292 | An idle link carries 628 and 538 B/s, against a limit of 500 | The fleet has converged. Clones have left four relays that are not all connected to each other, so they publish their own records every 5 s (`distantReportInterval`). The summaries of neighbours then differ, and they exchange whole tables. Inferred: that is the excess; bytes were not counted by message. In 412490 a link also reconnects at its byte limit. |
| 414775 | An idle link carries 1,136 B/s | Not traced. It has no clone, and fails at ca10ffe too. |

Seed 412604 passes at ca10ffe and 3894c5d, with another schedule. The trace of ca10ffe parts from it at 12.6 s, where a tablet now starts a new writer after a clock fault, and all later faults differ. Inferred: b63a918 starts that writer.
The refusal is no new kind of failure, since 414521 shows it at ca10ffe. The commits were not bisected.

## What was run

- The 30 seeds of E44 to E50 and the nine above, once each.
- A relay restored from the backup of a tablet with 501 pruned blocks. Within 7 s it had the same values, and a history export of the same size as that of its peer.
- The export of a relay's history, its import on an empty relay without peers, and `force-ready`. The digest and the values were equal. `TestKnownFaultInflatedContextErasesAKey` shows the erasure itself.
  It needs a purge in the sender's history; without one, the same state was detected as a fork and the key stayed.
- Later, a `TestKnownFault*` test for the known issues that had none. Each of those still reproduced. Some tests substitute the trigger: an injected `ENOSPC` for btrfs, stamps without birth times for Android,
  a watermark that is moved aside for the crash, and a dropped query for the earlier tablet. The last was also run with a tablet of 10de175: one relay's wait gave 504 after 45 s, although the other had the write after 0.3 s.
