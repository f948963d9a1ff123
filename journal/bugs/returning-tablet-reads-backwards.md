# A tablet that was moved away and back read the value before its own write

**Found by** a model tester of datasets.

**Symptom.** The tablet wrote in `north`, left it, and was granted it again while only a relay was up that had never met it. It became ready without its write.

**Cause.** The erasure removes the control files of the dataset, so the replica started as that of a new device, which waits for no absent relay.

**Fix.** The device's own departure names each dataset that it has left. A replica of such a dataset counts as one that has served data, and waits like that of a wiped device.

**Other places.** A tablet whose grant was ended with `--force` erased a dataset without signing anything. It now signs an entry that confirms no hand-over.

**Cost.** A returning tablet waits for every relay of the dataset, also if it had left it without reading anything.

**Tests.** `TestReturningTabletAwaitsTheRelayThatItHasReadFrom`, `returning_tablet_reads_backwards`. Its set-up had two relays and moved the tablet while one was down, which leaving no longer permits, so it has a third.
