# A mobile page exceeded 4 MiB

**Found by** a model tester, as a lead that a Go test confirmed.

**Symptom.** A page reached 5.2 MB.

**Cause.** Only the values were counted, and 1,000 keys can add 1 MB.

**Fix.** Keys, versions and authors count too.

**Other places.** The same code pages documents, versions and history. A page has at least one element, since a merged document alone may have 4 MiB.

**Cost.** None.

**Tests.** `TestScanPagesByCountAndSize`, which expected a page of four 1 MiB values and their keys, and now expects three.
