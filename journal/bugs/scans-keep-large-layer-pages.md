# Twelve index queries over layer files exceeded a tablet's memory

**Found by** a model tester of the clients, with real processes.

**Symptom.** Small documents lay next to values of 1 MB. With 12 to 16 layer files, 12 queries took a tablet from 81 MiB to an OOM kill at 256 MB.

**Cause.** A small record shared its page with a following large one. A reader gave up its cursor only after a large record, and so kept 2 MB for each file.

**Fix.** It gives up a cursor by the size of its buffers. A record of over 16 KiB also starts a page, so the read of a small one no longer costs 1 MB.

**Other places.** The merge of an installation still holds two pages of each of its files.

**Cost.** A few bytes for each large record. The format is unchanged.

**Tests.** `index_queries_over_layers_exceed_memory`, `TestSmallRecordSharesNoPageWithALargeOne`.
