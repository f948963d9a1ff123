# The carry reported no loss for an absent table of the index

**Found by** a reading of the carry.

**Symptom.** A retired index lacked its table of entries, and no peer had its holes. The successor had none of those keys, and reported no loss.

**Cause.** The carry reads the tables that it finds, without the catalog, so only a damaged table counted as skipped damage.

**Fix.** It also opens the catalog read-only. An absent table whose bounds may include entries or values counts as skipped damage.

**Other places.** An absent table is still unnoticed if both copies of the catalog are damaged too. The bounds are coarse, so a loss can be reported for a table that had nothing unique.

**Cost.** One read of the catalog for each carry.

**Tests.** `TestCarryReportsTheLossOfAnAbsentTable`.
