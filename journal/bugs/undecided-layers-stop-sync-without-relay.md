# A state that waits for a verdict stopped the sync between tablets

**Found by** a model tester of the core, with real processes. Commit aa938e12 has it too.

**Symptom.** A tablet has all bytes of its layers and loses its relay. The merge then finds an undecided version. After 60 s, the tablet still lacked a write of a connected tablet.

**Cause.** `machine.update` in `internal/layersync` kept a plan with complete files active without a relay, since it seemed to need none. An active plan pauses the fetches. But the verdict needs a relay, or a tablet with the key's history.

**Fix.** A plan that waits for a verdict becomes inactive after 5 s without a relay, as an incomplete one does. It keeps its files.

**Other places.** A complete download by key ranges paused the fetches in the same way. It now leaves its sender, with its chunks, once the connected peers have answered without a decision.
A timeout alone would not do: a long merge pass would use it up, and a node without a download forgets its verdicts.

**Wrong guess.** A late conflict alone is not undecided. The tablet must also have a later version of that key which the layers lack.

**Cost.** The blocks that other tablets deliver meanwhile may repeat a part of the state. If the sender is a tablet, each new attempt pauses the fetches for about 5 s.

**Tests.** `undecided_layers_stop_sync_without_relay`, `TestMachineDecides`, `TestUndecidedSnapshotLetsATabletWithoutRelaysFetch`.
