# Partial uploads of many tablets evict each other

**Found by** a model tester of sync, with `cases/transfers/many_partial_uploads_never_finish.py`.

**How it showed.** Ninety tablets each uploaded 500 kB over connections of 60 kB. None finished in 150 s, and their later writes waited too.

**Cause.** A node kept 64 prefixes, and evicted the least recently extended. Peers that return in turn each lost theirs just before they needed it.

**Fix.** The limits are 1,024 files and 256 MiB. Beyond them an idle file goes first, and then the smallest, so the uploads that are ahead finish and make room.

**Cost.** Abandoned prefixes can take more of the disk than before, up to the same worst case of 256 MiB.

**Test.** `TestPeersThatReturnInTurnFinishTheirPrefixes`, within the limit and beyond it.
