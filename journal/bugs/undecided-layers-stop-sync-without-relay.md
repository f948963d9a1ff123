# Layers that wait for a verdict stop the sync between tablets (open)

**Found by** a model tester of the core, with real processes. Commit aa938e12 has it too.

**Symptom.** A tablet has all bytes of its layers and loses its relay. The merge then finds an undecided version. After 60 s, the tablet still lacks a write of a connected tablet.

**Cause.** `machine.update` in `internal/layersync` keeps a plan with complete files active without a relay, since it seems to need none. An active plan pauses the fetches. But the verdict needs a relay, or a tablet with the key's history.

**Proposed fix.** Give `Conditions` a field for undecided versions, and let the plan then become inactive as an incomplete one does. The case passed once with that change. It is left out, since it changes when a tablet fetches, and the simulator's seeds were not run with it.
A download by key ranges would still wait for the verdict.

**Wrong guess.** A late conflict alone is not undecided. The tablet must also have a later version of that key which the layers lack.

**Tests.** `undecided_layers_stop_sync_without_relay` is an expected failure.
