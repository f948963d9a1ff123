# A state merge dropped versions on the evidence of a log position

**Found by** a model's review of every decision in a state merge, after [a prune during a download](prune-during-download.md) had lost a write. Scripted tests on real stores confirmed three losses.

| Loss | Cause | Fix | Test |
|---|---|---|---|
| A download that an earlier release had saved kept its false base | Only the search for a base checked the prefix. | `checkBases` checks the base of every pass before each step, and restarts the download. | `TestPruneDuringDownloadLosesNoVersionInTheNextMerge` |
| A version went although the sender's context entry showed that it lacked the block | `position < BaseEnd` came before the context. A hidden fork makes the claim of the base false, and an inflated block count hides that. | An entry that was sent decides. The base stands in only for an omitted one. | `TestContextEntryOverridesTheBase` |
| An inexact node adopted an exact state, and dropped versions of pruned blocks that the peer had never merged | The adoption replaced the whole base, and only stored blocks and the heads of holes were compared. | `findUncountedVersion` looks up each live version in the peer's whole context, and prevents the adoption. | `TestAdoptionKeepsAVersionThatTheExactPeerLacks` |

## The places that use a count, a lag or `BaseEnd`

| Place | Decision | Evidence |
|---|---|---|
| `isMergedByPeer`, exact dot | Drop a version or a head | The sender's context entry. Without one, the heads of the base, whose end splits no state merge. |
| `isMergedByPeer`, format 1 | The same | The heads of the base, the witness, or an answer for that block |
| `isMergedByPeer`, forked writer | The same | The block's name in the context. Within one lineage, the heads of the base. |
| `isMergedByPeer`, adoption | The same | The whole context, through `findDroppedHeads` |
| `StartInstallation` | Extend the base to the whole log | Every local head is a head of the sender. |
| `askAboutOpaquePrefix` | Extend the base | The heads of the last hole, or of the lineage's prefix. No installation can span either end. |
| `isNew`, `addMarker` | Skip a version of the sender | All its heads are merged, the local context has the dot, or a stored block supersedes it. |
| `findTargetEntry`, `isInTarget`, `Producer.isInBase` | Omit a key or a content | The heads of the base or of an earlier target, or the filter's dots |
| `PlanMerge`, equal counts of format 1 blocks | Both sides have all | A witness proves one inclusion, and the count of the superset is exact. |
| `CompareLog` | Request the whole context | Block counts. They only withdraw trust. |
| `countAddedBlocks`, `hasOtherFrontier` | The length of the hole, a new lineage | Block counts. No version depends on them. |
| `findPin`, `CanResume`, `hasBacklog`, `PrefersSnapshot` | Which view, peer and time | Counts and lags. They select a target, which is then merged by the rules above. |

A dot is no proof under a fork that neither side can see; see [the lost write under a hidden fork](write-lost-under-hidden-fork.md).

**Cost.** One lookup in the downloaded context for each superseded version, and up to two scans of the state for an adoption. A node with a version that no exact peer can get stays inexact and `catching_up`,
and requests the context again up to every 15 s, until the key is written again.
If the block turns up after such a write, its version can stay as a conflict on some nodes, like that of any dropped head. No format or protocol changes.

**Rejected.** Sending the whole context each time costs 10 B for every writer that the fleet has ever had. A synthetic head would carry an uncounted version to the exact peers,
but would make the whole fleet inexact for a block that is merely on its way. Checking a saved base with `IsUsablePrefixEnd` would restart every download whose base is pruned meanwhile.

**The model and the simulator.** The defect `unproven-base` restores the original fault. The simulator's seeds from 1,000,000,000 on write and prune during a download:
8 of 8 fail with the defect, by a lost conflict, and none without it. CI runs four of them both ways. `TestModelWithPrunesDuringDownloads` fails 11 of 48 seeds with the defect.
In 600 seeds of `TestModel` no adoption dropped an uncounted version, so that loss needed a script.
