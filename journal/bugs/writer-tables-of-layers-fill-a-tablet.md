# The writer tables of layers filled a tablet's memory

**Found by** a model tester of the core, on a chain of 9 layers with 2.2 million writers.

**Symptom.** A new tablet peaked at 215 MiB, and then collected garbage continuously. It was still joining after 240 s.

**Cause.** The limit of 1,048,576 writers applied to each file. A tablet holds the tables of all layers of a plan, with 32 bytes for each writer, and their joined context. It kept each table after the installation.

**Fix.** A relay offers no plan whose tables together exceed that limit. A tablet ends a plan whose joined context exceeds it, which no header tells the relay.
A table takes 24 bytes for each writer during the installation, and 8 in an adopted file, since the read of a value needs no dot.

**Other places.** The tables of several plans still add up, at 8 bytes each. The builder holds the tables and contexts of the whole chain.

**Cost.** Such a tablet takes blocks or key ranges. One that ends a plan has downloaded its headers, and repeats that at its retry interval while it is behind. The background check of adopted files no longer validates dots, which the installation has.

**Tests.** `TestPlanStaysWithinTheWriterLimit`, `TestFileWithoutDotsHasAllOtherFields`. Both use a few writers. The chain with 2.2 million was not built again.
