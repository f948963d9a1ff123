# A relay offered layers whose files had been deleted

**Found by** a model tester.

**Symptom.** After somebody had deleted files from `cuts/`, the relay offered them until it restarted, and its tablets took blocks or key ranges.

**Cause.** The library read its directory only at the start. A failed open refused the request, and told nobody.

**Fix.** A store of files remembers the last refused request. If the library has that file in its catalog, it lists its directory and forgets every absent file. It then builds or copies them again.

**Other places.** The builder already removed a file that it could not read.

**Cost.** The tablet that finds it still takes blocks or key ranges.

**Tests.** `TestRelayReplacesLayersWhoseFilesAreDeleted`.
