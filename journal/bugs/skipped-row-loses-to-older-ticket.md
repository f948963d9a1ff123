# A delayed put overwrote a value that a later import had skipped

**Found by** a model tester.

**Symptom.** A put waited in a proxy, and its user interrupted it and imported the key's old value. The put then arrived, and got 200.

**Cause.** A row that is skipped as unchanged writes no version, and the race guard looked only for versions.

**Fix.** Before an import reads its keys, it records them under the commit lock as a numbered confirmation, and waits for the writes that were checked earlier. The guard treats a confirmation as a version. A ticket has their count added to its run's ID, so its format stays, and no clock decides. The record is in memory, since a ticket from before a restart counts every version as later. It has two generations of keys, and a dropped generation counts for every key.

**Other places.** Writing the row was rejected: it would start a new origin, so that each offline patch became a conflict, and a repeated import would rewrite every key. So the record does not replicate. A put that waits for another node still supersedes the value there, as does a request with a grace period from before a restart, and a revert.

**Cost.** One commit lock per group of 2,048 rows that reads keys. The record has up to 131,072 keys on a tablet and 4 million on a relay, at an estimated 20 to 40 bytes each. Once an import has read more, an older import stops at its next overwrite with `stale_ticket`, and other older writes are repeated by their clients.

**Tests.** `TestSkippedRowDefeatsAnOlderTicket`, `TestEvictedConfirmationsRefuseOnlyOlderRequests`, and the case `abandoned_put_overwrites_later_import`.
