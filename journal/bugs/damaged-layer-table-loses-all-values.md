# One flipped bit in the table of layer files lost all their values

**Found by** a model tester of the core.

**Symptom.** A tablet with the last copy carried 0 of 5,000 orders, and removed its intact layer file.

**Cause.** The numbers of the files and their models had one copy, in a few rows of the index.

**Fix.** `index/LAYERS` has a checksummed copy of those rows. Each start, adoption and removal of a file updates it, and a retired store reads both.

**Other places.** The copy is in `index/`, so it moves and is removed with its index. It loses a model together with the index, since an erasure must remove that. A value whose own entry is destroyed is still lost: the carry does not scan the layer files.

**Cost.** One small file and two fsyncs for each installation or collection of layers.

**Tests.** `cases/damage/damaged_layer_table_loses_all_values.py`.
