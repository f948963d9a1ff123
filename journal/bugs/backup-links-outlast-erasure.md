# The links of a backup kept erased values until a restart

**Found by** a model tester of the operator's tools, with real processes.

**Symptom.** A backup ended while the process had no file descriptors. Its links kept the whole log and index, without `erasure_overdue`.

**Cause.** The failed removal was only logged.

**Fix.** The store lists such directories, and its maintenance removes them. An erasure is incomplete while one remains.

**Other places.** A rebuild forgets the list, so those links stay until the next start.

**Cost.** None.

**Tests.** `backup_links_outlast_erasure`.
