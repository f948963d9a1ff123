# A tablet forgot a revocation with a flipped bit in both copies

**Found by** a model, as a limit of [the second copy](damaged-revocation-file.md). The tablet started and admitted the revoked device. It is fixed in part.

**Cause.** A start took only intact entries, and then rewrote both copies.

**Fix.** When no copy is intact, a tablet tries every replacement of one character in the damaged entries, and keeps what the CA's signature confirms.
It also reads an entry with invalid base64 or a damaged boundary line, and since [a later fix](damaged-newline-drops-revocation.md) a damaged newline. A relay still refuses to start, since it has an operator.

**Cost.** Up to 12,000 signature checks for each of four entries, at that one start.

**Still open.** An entry with more damage in both copies is lost until a peer resends it. These designs were rejected without being built:

- Refusing to start, or admitting only relays, strands the unsent writes in a fleet without relays. The forgotten device may also be a relay.
- Withholding data until a peer has sent its revocations protects nothing: the revoked device is such a peer, and reports none. Waiting for two peers strands a tablet that has one.
- A saved digest of the revocations lets the tablet recognize a complete set. If it was the only holder, no peer ever has that set, and it never uploads.
- The name in a damaged entry may be that of a rightful device, and of the tablet's only peer.

The tablet then knows as much as one that was offline during the revocation, and that one must sync too.

## A refusal where a relay can end it

The first of those designs fails only without relays. So a tablet whose revocations are destroyed, or are ambiguous after an upgrade from the first two releases, now refuses other tablets if it knows the address of a relay.
That ends once its digest of the revocations equals a relay's, and it survives a restart as an entry of the control file.

**Cost.** Such a tablet does not sync at a site without a relay.

**What remains.** A forgotten relay is admitted, and ends the refusal. A tablet without a relay's address refuses nobody.

No rule can decide the first. A fleet has the relays A and B, a tablet's copies are all destroyed, and it reaches only A, which reports no revocation. In one execution A is revoked and hides that. In the other B is revoked and gone, and A has missed it.
The tablet has the same bytes in both. It must upload to A in the second, where waiting for another relay never ends. The same holds for two tablets in a fleet without relays.
The pair assumes that the damage reaches everything that depends on the revocation, a saved digest too. More copies only make that rarer.

**A wrong first version** saved the entry at once, over files whose read errors could have passed. `TestDestroyedRevocationsStopOnlyARelay` showed that. The lost files now stand for the entry.

**Tests.** `TestTabletRepairsARevocationWithoutAnIntactCopy`, `TestTabletWithDestroyedRevocationsRefusesTabletsUntilItReachesARelay`, `TestUpgradedTabletWithoutAValidRevocationIsIncompleteUntilMarkComplete`.
