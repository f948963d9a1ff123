# An independent test of datasets

## What was wrong

| Fault | How it was found | Decision |
|---|---|---|
| A new CA voided the descriptor of `default`, which then needed no grant. A tablet that had left it joined it again. | On processes; the manual admitted it. | A node remembers that some CA has described `default`. Keeping the old statements in force was rejected, since a stolen CA may have signed them. The first fix stalled: a node without a statement dialled nobody. |
| A forwarder without history revived overwritten values. | The manual admitted it. | It refuses. Skipping doubtful versions would drop late edits. A relay that prunes therefore cannot forward. |
| A deletion that was purged while no forwarder ran never arrived. | By reading | The forwarder also lists the destination's keys, and takes the tombstone from the source's history. |
| A second forwarder behind a partition repeats a carrier. A tablet that took a snapshot then has a false conflict until writes pause. | By reading. The first test passed without the fix, since idle nodes compare digests. | The relay asks its subscribers to verify, so the conflict is brief; it remains a known issue. That first had no effect under steady writes, since the relay went by all its names, and not by those that a snapshot has. Allowing only the first relay to forward would avoid it, and would also end forwarding when that relay is lost. |
| A device erased a dataset once one relay had its blocks, and the loss of that relay lost them. | By reading. The fault case first passed without the fix: another tablet had the writes, or the same one fetched them back under its next grant. | The relay asks a second one. Asking two directly would fail on a link that reaches only one. The cost is that a writer stays `leaving` while all relays but one are down. |
| A leaving tablet erased its cache before a wiped sole relay had asked for it. | By reading | It offers the cache, and the relay takes what its own state refers to. The tablet's state is stale, and would bring back erased content. |
| A reader with a write that the relays had lost reported `current`. The loss of one relay suffices. | In a test | It asks about its heads after each change of its relay sessions, and reports `ahead_of_relays`. |

A reader that is ahead of all restored relays keeps what they have lost. Taking its blocks would trust it to write, and erasing them would destroy the last copy. So the operator decides, by a grant.

The end of a read grant still erased them. Three remedies were considered, and the last one was built:

| Option | Verdict |
|---|---|
| Keep the dataset if the last check has found the reader ahead | A tablet that was offline from before the loss until after the end of its grant has never checked. |
| Let it leave like a writer | The removal of a reader would give it the right to upload. |
| **Let it leave, and only ask whether a relay has its heads** | The grant needs a second serial number, since the CA does not know whether a demoted writer has already uploaded. A reader that reaches no relay of the dataset keeps it, like a writer. |

## The harness

Each dataset has the same promises, so the checker splits the record and runs unchanged on each part. A value that crosses datasets is then one that nobody wrote.
The load goes to every dataset on every node, whether granted or not, so each run also tests refusals. A dataset that a node leaves and regains counts as a replaced disk, and must not read backwards.
