# Changed tests: erasure, sizes and the format file

A model reviewer, who wrote none of these changes, checked each one.

| Test | Verdict | Evidence |
|---|---|---|
| `TestRetentionAgeReportsTheReplacedMembersOfConcurrentPatches` | Accepted. It is weaker than its predecessor, as the product is: a report replaces the erasure, which the promise allows. | It fails once the status omits the report. It passed 10 of 10 runs. |
| The removed case `saved_merge_reports_corrected_edit` | Accepted. Its set-up awaits a merge that no node writes any more. | With a pause of 8 s in place of that wait, its assertion holds. The three cases whose markers are removed pass unchanged. |
| `TestTakeoverNeedsContactAfterDisconnect` | Accepted, and as strict. A relay without a connection of its own shows a device as connected only if the record says so. | It fails once `hasLaterContact` always holds. |
| `TestSizesOfShapes` | **Looser.** The old limits were right, and had caught a real cost: an edit of a patched order grew by about a third. Accepted only as the recorded [price of that fix](bugs/clone-continues-idle-writer.md). | The old limits pass once writers do not end after a pause. The other five shapes are unchanged. |
| `TestFirstStartRefusesForeignFilesUnderNewNames` | Accepted, and as strict. No release wrote the old fixture. | `dagkv init` of 2bb644c writes exactly the new one. |

## Faults found

- **A fast clock hides a replaced member.** `FindReplacedMembers` takes the age from a version's time, and not from the time of its merge. The case `fast_clock_hides_replaced_member` failed 4 of 4 runs, and passes with a correct clock, and on a build that wrote merges.
- **The remedy ends the report before the erasure.** With an age of 80 s, whose bound is 700 s, the patch `{}` came 675 s after the removal of a member. At 725 s, both of two relays still had it in a file, without `erasure_overdue`.
  A relay without that patch kept the report, and one with sequential patches had erased the member. It has no case, since a run takes 12 minutes.
- **`until-current` restores an erased attachment.** The question about a second relay becomes an offer. A relay without an age marks a file only in its daily scan, so until then its offer has no age, and the other relay fetches the file.
  The case `until_current_restores_erased_attachment` failed 6 of 6 runs, and passes without the call, and on the build before tablets asked that question.

## What held

Eight `metered` tablets, each with 150 cached attachments, were connected to one of four relays. With two other relays paused, `until-current` ended in 8.4 s. With all three paused, it timed out, and it succeeded after their return. That was one run.

A tablet moved between two datasets 118 times, while clients polled its status, its list of datasets and a key. Each answer was `ready` with blocks, the value, or the absence of the dataset.
