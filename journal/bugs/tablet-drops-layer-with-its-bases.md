# A tablet dropped the layer that had its bases

**Found by** a profile of the relay in `late_branch_is_encoded_for_each_tablet`, in which replies to requests for values took 4.4 of 13.7 CPU seconds.

**Symptom.** Some tablets requested nearly every value of the dataset during a catch-up by layers. The relay read and compressed those for each of them, and again after each cut.

**Cause.** A relay offers the chain from the empty state if no later chain starts at or after the tablet's position. The tablet dropped the layers whose cuts it had merged.
It was 4,000 blocks past that cut, so it had superseded the bases of most edits in the next layer.

**Fix.** It keeps the whole chain if 256 bytes for each block after that cut exceed what remains of the dropped files. The relay had counted those files in its choice anyway.

**Other places.** A chain that starts at a later cut has no bases of its own, and a file that the store has adopted cannot be adopted again. Both still drop their merged layers.

**Cost.** Such a tablet downloads and merges the first layer too.

**Tests.** `TestTabletBetweenTwoCutsKeepsTheLayerWithItsBases`.
