# Failures of fresh simulator seeds

About one fresh seed in 200 failed. Each was traced before a check or the product changed.

| Seed | Cause | Change |
|---|---|---|
| 4057 | The verification took a carried version for an unsent write, although the peer had purged its original. A deleted value could return. | The dot of the original counts too, and a peer with all history is asked by hash. |
| 3194 | A state merge raises no count for a clone's block whose dot a stored block has. A new tablet awaited that head for ever. | Such a target is ambiguous, so later heads replace it. Probes keep their answer, since "unknown" would make the peer take state. |
| 3217 | Only the relay could repair a difference. One request for that was lost in a cut, and another was omitted as an answer to a request. | Each connection asks once for each difference that a verification has left. |
| 4304 | A fetch restarted at once whenever its sender reported a stored block as pruned. | The second such report keeps the backoff. |
| 4206 | A full relay verified every 15 s, and fetched the same refused chunk. | It waits for space, or for a new block. |
| 3737, 3261, 3624, 4083, 20641 | The checks were wrong: about a forged block without a rival, the list of a pinned view, and a destroyed write whose outcome was unknown. | The checks |
| 20603 | A purged tombstone returned from before the fork of its writer, which is a [stated limit](collected-purges.md) that the model lacked. | The model |
| 2284, 4437 | A cloned node with a full disk has no room for the carriers of its unconfirmed writes. | None. It keeps those writes, and stalls. |

## The allowance for a late original

`mayFollowItsName` allows a superseded version whose block a false count has let a descendant precede. The check after convergence does not use it, so it hides no lasting fault.
It also allowed that version as the winner, which the guarantees do not, and now allows only a conflict. That conflict is a wrong answer until the next digest scan.
A lookup of the name would avoid it, but every merge of a pruned node would have to read.

## The seeds from 100,001 on

About one in 250 failed before these changes. No seed lost an acknowledged write.

| Seeds | Cause | Change |
|---|---|---|
| 100593 | A carried version of format 1 that only lacked its name counted as evidence against the count of its successor, whose carrier then revived it. | Such a version is no evidence. |
| 102985 | An unverifiable count made a node repeat its migration's carrier, which revived a purged tombstone. | The repeat only removes what a version without a dot supersedes, unless that is live. |
| 100136, 101532 | A clone's count passed for a destroyed last write, so its loss was not reported. | Only a hash or a confirmation excuses that block. |
| 110796, 112248 | A full disk removed the only trace of a destroyed write before the journal had saved it. | The journal saves it at once. |
| 108710, 110450, 111177 | A successor with a hole cannot look up a head of format 1, and reported a loss. | The heads with dots stand for it. |
| 4437, 105547 | No room for the carriers of an unverifiable run | It carries only the live versions then. |
| 30136 | A journal segment that could not fit filled the disk at each retry. | It is not attempted, and confirmed blocks need none. |
| 106591 | A peer had skipped a missing block by a false count, and denied it. | Its state crosses the gap. |
| 107184, 107781 | A snapshot had brought a clone's block without raising a count, so it stayed missing. | A peer whose heads are merged covers it. |
| 104665 | 760 [undecided](undecided-versions.md) carriers took a query each. | They share one. The seed still fails, on connections of 3 s after a late rebuild. |
| 100272, 102039, 103356, 103289, 105041, 102177 | The checks lacked a relay's return to its retired store, a rebuild without a peer that discards a download, and a delete whose author is destroyed. | The checks |
| 102951 | The simulator closed the index of a crashed process before its sessions. | The simulator |

The seeds that [the list of limits](documented-limits.md#stalls-that-the-simulator-found) has as open all pass, which proves little, since they have been renumbered.

### Connections of 50 kB without progress

| Seed | What filled the connections | Change |
|---|---|---|
| 258 | A relay's copy of layer files, which did resume | The check measures those files too. |
| 112329 | Answers with 737 heads, which the recovering relay already had | A request has the digest of the asker's heads, and an equal answer omits them. |
| 112107 | Nothing was left to sync. Relays that are not all connected report themselves every 5 s, and only summaries pass that on, at about 620 B/s. | None |

I guessed that whole buckets of records made those 620 B/s. With 16 buckets in place of 2 the rate stayed the same, and seed 102320 fell only from 772 to 752 B/s, since most of it is the headers of small packets. I reverted that.

### A chain of carriers

A carrier that supersedes a live version proves that the count of its original was false, so it adds its own. That is evidence for the next carrier in turn, to the end of the chain.
Let a node count the blocks 1 to n of a writer and have forgotten their names. In one history it has skipped them all, and the last carrier has a conflict that it lacks. In the other it has skipped only the first, and has long superseded the rest.
Its bytes are the same. Trusting the count from the second carrier on loses a write in the first history, so it showed each version until the next carrier had merged (seed 102207).

A peer with the name can tell them apart, so these versions are now [undecided](undecided-versions.md). I had expected a round trip per carrier, since each outcome depends on the one before.
But a version in the query can stand for a live one as evidence, so the whole chain joins it. Two details keep that from hiding a conflict, and `TestCarriersOfAMiscountedChainShowOnlyItsConflicts` has both:

- A witness with a dot of the miscounted writer proves nothing.
- A version that a peer has proved superseded stays evidence, in the index. Another writer may have superseded it, so that the next one of the chain is a true conflict, which the count alone would drop.

If no peer in reach has the name, the two histories above remain, and the node shows the versions. That is the [stated limit](../docs/guarantees.md#after-a-clone-or-an-upgrade) for a miscounted write.

### A download that blocks overtake

The scenario `upgrade` fails when a relay has begun to take a tablet's state, and another relay then delivers the blocks. Discarding the download is right, since the relay keeps its history.
A counter of such downloads would let the checker excuse them, but one of its tests requires that very violation. So it stays, as does the known issue.
