# The simulator saw no progress in a tablet's download of layers

**Found by** the simulator, in seed 93.

**Symptom.** `I8: 4 connections in a row left no durable progress`, while each connection requested later offsets of two layer files.

**Cause.** The check measured the layer files of relays only. A tablet keeps them in its store's directory.

**Fix.** It measures that directory on a tablet, by the same count of saved bytes.

**Other places.** None. **Cost.** None.

**Tests.** Seed 93.
