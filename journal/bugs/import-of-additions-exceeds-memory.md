# An import of additions killed a tablet

**Found by** a model tester.

**Symptom.** 3,000 lines with 2,000 additions each exceeded 256 MiB before one was saved.

**Cause.** The size of a group and of a batch omitted additions, ranks and paths to replace.

**Fix.** Each counts with its text and 64 bytes.

**Other places.** A batch also counts `previous`, and the versions of a staged line.

**Cost.** Such lines fill a block sooner.

**Tests.** The case `import_of_additions_exceeds_memory`.
