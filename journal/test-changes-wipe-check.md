# Tests that the check before a wipe has changed

Commit ac874646 made the check require two relays where a dataset has two, and refuse a tablet while a relay is known. These verdicts are those of a model reviewer who had not written it.

Each case below had a set-up that needs the opposite, so no product can pass the old text and keep that rule. No final assertion or limit has changed.
The old texts of the last four were run again, and each timed out in that step. Each new text passed once, and failed once, with the message of its bug, on a release that has the bug.

| Case | What the old set-up required | Now | Fails on |
|---|---|---|---|
| `revoked_tablet_advises_wipe_of_carried_writes` | An approval on a tablet's answer, while the only relay was stopped | It waits until the carrier serves the write. | caf0db8 |
| `rebuild_discards_state_that_peer_lacks` | The same, with the links of both tablets cut | It keeps its wait for equal heads, and its read on the carrier. | caf0db8 |
| `rebuild_strands_write_that_relay_lacks` | The same | The same | 2bb644c |
| `until_current_ignores_forwarded_writes` | A tablet's approval while one of its two relays was cut off | It wipes the tablet after `wait=relay`. The approval under test, that of the relay, stays. | caf0db8 |
| `returning_tablet_reads_backwards` | A writer's erasure of a dataset while one of its two relays was down, which is the loss of `leaving_leaves_one_copy` | A third relay takes the second copy, and stops with the first. | 2bb644c |

The Go tests were judged by reading.

| Test | Verdict |
|---|---|
| `TestWaitUntilCurrentIgnoresConfirmationOfAbsentPeer` | As strict. A saved confirmation would still end its first wait early, and it now also requires the refusal of a tablet and the relay's digest. |
| `TestTabletsWithoutARelayAreNotCurrent` | It expected the approval that loses the writes of two tablets. It now expects the refusal. |
| `openGranted`, `TestReturningTabletAwaitsNoHolderThatHasLeft` | They grant before the device opens, which removes a race from the set-up. `TestWaitUntilCurrentAwaitsTheFirstGrant` and `TestWaitUntilReadyOutlastsALateGrantOfTheDefaultDataset` cover the other order. |
