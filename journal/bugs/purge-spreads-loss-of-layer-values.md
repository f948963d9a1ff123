# A tablet that gave up values made their holders remove them

**Found by** a model reviewer of the fix for [a damaged layer file](damaged-layer-blocks-refill-of-relay.md), which had caused it.

**Symptom.** A tablet gave up one page of a layer file, and refilled an empty relay. Another tablet, which had missed an unrelated purge, then removed its intact copies of those 62 orders, and reported `current`.
Before that fix, the relay waited, and the same holder restored everything.

**Cause.** The fix removes versions without names, and still counts their blocks. A merge reads a counted version that the other side lacks as purged, if that side has collected a purge with a later tombstone.

**Fix.** A store that knows any purge gives up no value. A test of the version's time would not do, since the next purge covers every older version.

**Other places.** The store cannot know of a first purge that is still to come. That needed [a record of the lost versions](first-purge-spreads-loss-of-layer-values.md).

**Cost.** With purges, a destroyed value again keeps an emptied relay from taking the state of the last tablet, until a holder returns, or its key is overwritten and the tablet restarts. The overwrite alone did not end the stall within 90 s.

**Tests.** `cases/damage/purge_spreads_loss_of_layer_values.py`.
