# 25 s of read errors made a sole relay give up intact history

**Found by.** A model tester of the storage fixes, on ext4 over a block device that returns EIO.

**Symptom.** After the outage, the relay had a hole in its history, and its export failed.

**Cause.** The [cached probe](read-outage-deletes-writes.md) took the outage for bad sectors. No peer had the blocks, so the repair was abandoned after 20 s.

**Fix.** The uncached probe. In an outage no pack counts as damaged, and `AbandonRepair`, which reads the pack again first, fails.

**Not changed.** A pack that stays unreadable for 20 s while other files are readable, and that no peer has, still becomes a hole. Its values remain, and it [returns once it is readable](abandoned-pack-is-never-reread.md).

**Cost.** That of the probe.

**Tests.** `TestReadOutageIsDetectedWithACachedFormatFile`, `cases/damage/read_outage_discards_relay_history.py`.
