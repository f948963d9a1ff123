# The check before a wipe approved the loss of the last copy

**Found by** model testers of the operator's tools and of datasets, and by reading.

**Symptom.** `--until-current` succeeded, and the wipe then lost data:

- `GET /v1/until-current`, and `WaitUntilCurrent` in Go, checked only `default`.
- A tablet's cache had the only copy of an attachment, after a restore of the relay.
- The only relay had the only copy of its attachments.
- Two tablets without a relay each accepted the other as the copy.
- One relay's answer sufficed, so one lost disk lost the writes.

On a new tablet the CLI failed at once, and `mobile` succeeded before the granted dataset was open.

**Cause.** Four callers each had a part of the question: `WaitUntilCurrent`, the hand-over of a dataset, and a loop over the open datasets in the CLI and in `mobile`. The answer about the blocks was not renewed after the wait for attachments.

**Fix.** `copyCheck` in copies.go answers it for a wipe and for leaving. It needs two relays, or the only one, and accepts a tablet only on a node that knows no other relay.
`attachment.CopyCheck` asks about every stored file, a tablet's cache and a relay's unreferenced files included. After any wait, both questions are asked again about the same blocks and files, so live writes cannot outrun them.
`WaitUntilCurrent` on the opened node runs it for the held and the granted datasets, twice if there are several. HTTP, the CLI and `mobile` only call it.
The only relay fails with `unavailable` for a referenced file that no connected peer has.

The first version asked for the second relay only through the first. That never ends between relays that are not connected to each other, or that run the previous release, so two direct answers count too.

**Other places.** `force-ready` without a dataset covered only `default`, and now covers all. A leaving tablet did not download, so the deletion that ends a damaged pin never reached it; it now downloads while it has one.
A leaving reader erased its cache unasked, since its peers answered only queries for blocks. They now answer those for attachments too.

**Cost.** The check waits while all relays of a dataset but one are down, and on a tablet that reaches a relay only through other tablets. That includes a background sync of `mobile`, which ends by its timeout.
It takes one more round trip with two relays, and a tablet sends about 40 B per cached file in each round. A dataset's only relay scans its values once, and cannot pass with attachments that no peer has. No format or message has changed.

**Tests.** copies_test.go, `TestLeavingReaderKeepsAnAttachmentThatTheRelayHasLost`, `TestCopyCheckCountsTwoRelaysThatAreNotConnectedToEachOther`, `until_current_endpoint_ignores_other_datasets`, `until_current_ignores_unpinned_attachment`, `until_current_passes_on_only_relay_with_attachments`,
`until_current_fails_on_new_granted_tablet`, `mobile_until_current_omits_granted_dataset`, `force_ready_skips_other_datasets`. `damaged_photo_blocks_leaving` also passes by a repair from the duplicate, so `TestLeavingDownloadsTheDeletionOfADamagedAttachment` damages both.
