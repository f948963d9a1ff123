# A joining dataset imported the history of another one

**Found by** a model tester of the operator's tools.

**Symptom.** `import --format car --dataset north south.car` succeeded on a replaced relay. North then served south's values, and refused the right file.

**Cause.** An empty store takes the first block without parents for its genesis. Only sync compared that with the descriptor.

**Fix.** The import refuses a block without parents that is not the descriptor's genesis.

**Cost.** None.

**Tests.** `history_import_accepts_other_dataset`.
