# A cloned device kept the purged writes of its clone

**Found by** seed 142 of `TestModelWithPrunesDuringDownloads`, outside the default seeds. No release has it.

**Symptom.** A clone continued the last block of a running device, which wrote no more with that writer. The device merged the clone's blocks and later a pruned peer's state. It kept versions of the clone that the peer had superseded or purged.

**Cause.** [A refuted count](purge-removes-unsent-write-of-clone.md) protected every unconfirmed dot of the writer. That included the dots past the last own block, which the device has not written and no confirmation covers.

**Fix.** It protects only the dots of the journal.

**Other places.** The carriers use the same test. A clone's version whose dot the journal also has is still kept, as after any fork.
The first attempt recorded that a clone had continued the last own block. It failed, since the kept versions were not own ones.

**Cost.** With three copies of one process, a device no longer protects the second copy's writes against the third's count. That is the known limit for a holder that is not the author.

**Tests.** `TestPurgedWriteOfACloneIsNotKeptAsAnOwnOne`.
