# A purged value returned from a node that had miscounted its delete

**Found by** the simulator, in seed 40581. It is fixed where a relay has the value's block.

**Symptom.** A tablet counted a delete for a clone's block, merged the purge, and kept the value. After the collection of the marker, its verifications put that value on every node.

**Cause.** The others counted the value's dot and lacked it, and no purge that the tablet lacked explained that. So they took it for a write that they had miscounted. A relay with all history did the same, although it knew the block by its hash.

**Fix.** A relay that has merged the value's block, has had no state merge since, and has nothing of the key, refuses the value. It then writes a tombstone that supersedes only that version, 1 ms after it. That is an ordinary block, so it reaches every release and is purged like any other.

| Rejected, by reasoning | Reason |
|---|---|
| Only refuse the value | Only a relay's word may remove a key's last version. A tablet between the holder and the relay would take and drop it for ever. |
| A tombstone with the present time | It would win against a new value that an offline device has written meanwhile. |
| Keep every marker | Each purged key would stay on every node and in every snapshot, which is what purges exist to end. |
| Ignore later state merges | One may have removed a clone's write by a false count, and the tombstone would make that loss permanent. |

**Cost.** A lookup by hash per new version below the purges' time limit, on relays. The feed and the key's history show a second delete, by the relay. The holder's neighbours show the value until that arrives.

**What remains.** The value returns if every relay has pruned its block or has merged a state since. If the key was written again, it returns as a conflict.
Between pruned nodes, [two executions leave the same bytes](purged-value-returns.md#no-rule-can-decide-the-restoration-once-the-blocks-are-pruned), and the write is kept.
Not tried: a relay that has merged a state since, and has filled that hole, could search its history for the block that supersedes the value. No index leads from a key to its blocks.

**Tests.** `TestMiscountedDeleteRevivesNoValueOnARelayWithAllHistory`, of which only the variant with a gateway failed before. The simulator's model checks each such tombstone.
`TestKnownFaultMiscountedDeleteRevivesAValueOnAPrunedRelay` is expected to fail. It too needs the gateway.
