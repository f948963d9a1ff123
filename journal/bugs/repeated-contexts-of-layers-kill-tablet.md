# Layers that repeat the whole context killed a tablet

**Found by** a model tester of the core, with 900,000 writers and a root that restarts between its cuts.

**Symptom.** Each such layer added 50 to 75 MiB to the peak of a joining tablet, and four killed one with 256 MB.

**Cause.** A root with a hole gives the whole context to each cut that does not come from its log. The tablet kept the context of every header, concatenated them, and copied the result.
The merge and each later read of a layer decoded its context again, only to release it.

**Fix.** The tablet reads the headers without their contexts. It then decodes one context at a time into their union, entry by entry. Readers of values skip the entries.

**Other places.** The builder on a relay still keeps the context of each open layer.

**Cost.** Each header is read once more. Such a layer still takes 8 bytes per writer on the wire, and the union takes 24 bytes per writer in memory, up to the limit of 1,048,576 writers in a layer.

**Tests.** The case `layers_with_many_writers_exceed_memory`. `TestRepeatedContextIsNotCopied` and `TestOverlayContextPrefersTheLaterLayer`.
