# Two faults that stay open: deletions behind new values, and retired blocks

## A full tablet misses the deletions behind new values

In `TestKnownFaultFullTabletMissesDeletionsBehindNewValues` the tablet has 448 KiB free and 800 KiB of values. The fleet adds 600 KiB, and then deletes the old values. These ways were considered, and none was built:

| Way | Why it fails |
|---|---|
| Use more of the reserve | Each gap-free state with the deletions has the new values, and the old ones must stay readable until the switch. 600 KiB exceed all the free space. |
| Apply the deletions first | The state would have a gap. |
| Retire the store, and catch up into its space | That frees 1,248 KiB. The chunks, their installation and half the reserve need 1,456 KiB. The tablet would also stop serving, and wait like a wiped one. |

A fix must refuse reads of the values that the target supersedes, remove those before the switch, and install the chunks without a second copy.

## A rebuild fetches the blocks above a destroyed record again

A retired block whose ancestor is destroyed is neither merged nor staged, so no request names it.

**Failed attempt.** Staging such blocks while the disk is ample made `TestKnownFaultRetiredBlocksAboveADamagedOneAreFetchedAgain` fetch only the 100 destroyed ones, and broke eight tests of the store.
If no peer has the ancestor, the blocks stay staged after their carry, and the report of the loss changes.

**Untried.** Staging them only once a ready peer is connected, and dropping them before the carry. Or naming the retired tips in the first request, which needs their exact missing blocks.
