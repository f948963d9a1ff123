# Changed tests of backups, upgrades and the fourth release

A model reviewer, who wrote none of these changes, checked each one.

| Test | Change | Verdict |
|---|---|---|
| `rebuild_leaves_relay_wait_open` | It flips the bit after the write, and finds it with `verify`. | Stricter: it also requires the rebuild and a 200. The old one raced with a correct refusal. Both fail on a build whose wait does not continue after a rebuild. Both pass on a build that never queries a connected relay, so neither covers that path. |
| `TestForwardOnARelayThatTookASnapshotRevivesNoValue` | It moves `datasets/` out of a restore. | As strict. The old set-up relied on an archive without the dataset's name. |
| The route tables of `tokens_test.go` and `datasetscopes_test.go` | They have `GET /v1/statements`. | Stricter: it needs `admin`, and a token of the whole node. |
| The transcripts of `internal/syncer` | Each hello lists four capabilities, and a snapshot request has the reserved flag. | As strict. Two byte counts follow from that. |
| The simulator's mixed fleets | They omit `CapabilityEdits` by name. | As strict, since that was the only capability. No seed omits the other three, which only `fourth_release_syncs_with_current` does. |
| `released_data_opens_whole` and the fixtures of `internal/compatibility` | They add the fourth release. | Stricter. |
| `tablets_with_one_name_strand_writes`, `after_position_returns_old_value_after_a_revert`, `pending_photos_stall_forwarder`, `lost_attachment_blocks_split_silently` | Wrapped lines, an unused import, and a function for a lambda. | Equivalent. |
| `cases/lib/fleet.py`, `scripts/run-cases` and `runAndCheck` | They report logs after a failure. | No verdict or limit has changed. |
| `TestPatchesSurviveFaults` | Padding makes the tablet prune, in place of a retention of 64 KiB. | The old one was wrong: it needed blocks that a tablet may prune. The new one was looser, since it never pruned while the first relay was away. It now also prunes during that relay's pause. It still prunes at fixed points only, so no kill falls within a prune. |
| `waitUntilScriptIsTrue` | It repeats a failed evaluation. | As strict, by reading: a lasting error still fails, at the timeout. |
| `measureNewTablet` in `bench` | It also counts an installed snapshot. | As strict, by reading: a catch-up without a snapshot still gives no transfer time. |
