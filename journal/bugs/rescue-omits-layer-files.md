# The rescue of a last copy lost every value that had come by layers

**Found by** model testers of the core and of the operator's tools.

**Symptom.** An operator moved the index and the log of a retired tablet into a new data directory. The new node had 0 of 5,000 values, reported no loss, and removed the moved index.

**Cause.** The procedure omitted `layers/`. A moved `layers/` did not help, since the start removed each file that the current index had not adopted. The carry of a moved index never reported a loss.

**Fix.** The procedure moves `layers/` too. The store holds the files that a moved index lists, and removes them with that index. If a value is unreadable the node reports `lost_writes`, and while a listed file is absent it keeps the index and logs the name of the file.

**Other places.** A directory of its own for the moved files was rejected: an operator who moves `layers` under its own name would still lose them.

**Cost.** A start with a retired index reads its table of layer files. An index whose layer file is gone for good stays until the operator deletes it.

**Tests.** `TestMovedIndexIsKeptUntilItsLayersAreMovedToo`, `cases/damage/moved_index_drops_layer_values.py`, `cases/damage/rescue_of_index_omits_layer_files.py`.
