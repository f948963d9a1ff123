# One flipped bit disabled the revocation reserve

**Found by** a model tester of [the reserve](unsaved-revocation-is-confirmed.md). After a flipped bit near the end of `reserved-revocations.pem`, a relay with a full disk forgot a revocation at a kill.

**Cause.** A start took everything up to the last byte other than a newline for content, so the file had no room. Only a file with a revocation of this CA is ever emptied.

**Fix.** The content ends with the last intact entry, and new entries overwrite what follows.

**Rejected without being built.** Emptying a file without a well-formed entry misses damage behind another CA's entries. Re-encoding the entries moves them, so a torn write could destroy one.

**Cost.** None. The flipped bit stays until it is overwritten.

**Tests.** `TestDamagedPaddingDoesNotFillTheReserve`, and the case `flipped_bit_disables_revocation_reserve`.
