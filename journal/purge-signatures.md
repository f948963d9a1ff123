# Purges need a relay's signature

## The problem

With names, a merge removes a key's winner only under a purge. A device with modified software could still write a purge block that names a live value,
or claim a collected purge in a snapshot and omit the keys. The second leaves no block that a revert could undo. `TestKnownFaultInflatedContextErasesAKey` showed it.

The hard part is not the signature. The third release has stored unsigned purges, a change of CA invalidates signed ones, and both are ancestors of every later block.
A node that refuses one can never take the history above it.

## Options

These are reasoning. Only the last was built.

| Option | Why it lost |
|---|---|
| Sign only the dot and the time limit | A device could reuse that signature in a second block with the same dot and other keys. Two blocks with one dot both merge. |
| Merge an unsigned purge as a no-op, or as a delete | The state would depend on who sent the block, so a replay, `verify`, feeds and watches would each need that fact. As a delete it also hides a late edit that other nodes show. |
| No signature; refuse a purge that names a live value | It never refuses a real purge. But a node that lacks the value merges the forged block, and the relays then refuse its later writes for good. It says nothing about snapshots. |
| A certificate beside the blocks, which relays renew for all purges so far | It covers old purges and a new CA. But it needs a message, an order with the packs, and an entry for each run of a purging relay, and it still allows a second block under a covered dot. |
| **A proof in the block, and its claim in the state** | Chosen. |

## The design

A purge block has a `proof`: the relay's certificate, and its signature of the block's dot, a digest of its keys and tombstones, a time limit, and the dots of the purges that it stands for.
A replica keeps the claim of each purge that no later one covers, which is one unless relays purged concurrently. A snapshot's target repeats those claims.

A ready node verifies each new purge from a tablet. It verifies none from a relay, which could sign anything, and none while it joins or recovers.
Those two exceptions carry the unsigned purges and those of an old CA, and need no stored flag: a wiped relay gets its history back from tablets, and a ready tablet waits for a relay.

A revocation does not invalidate a signature. An isolated relay purges as the root of its own partition. If it then fails and is revoked, only tablets have its last purge, and they could never upload again.

The time limit is the greatest time of a purged tombstone, so one tombstone from a clock 100 years ahead made it useless for good. The simulator showed that, as versions lost under
that limit in seeds with a clone and a wrong clock. A modified device could have done it on purpose. A relay now keeps a tombstone that is dated after its own clock.

A count may be a clone's, so a receiver also takes a counted claim that exceeds its own time limit. The first form of that rule took every counted claim that the receiver's list lacked.
That included each claim that two later ones had replaced, which a modified device could have repeated to the purger itself.

## What remains

- A node that is not ready trusts its peers' purges, as it trusts their whole state.
- A modified device can repeat a real claim to a node that has not merged that purge, and omit older keys. The purger counts the purge, so it keeps them, and the next verification returns them.
- A ready node takes an unsigned purge only from a relay. If no relay has it, the tablets that do cannot sync with the others.
