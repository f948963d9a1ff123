# A relay fetched an attachment that it had erased

**Found by** a model reviewer of the erasure tests.

**Symptom.** A relay with `--retention-age` had erased a deleted photo. A tablet ran `until-current` through a relay without an age, and the photo returned for another age.

**Cause.** The question about a second copy becomes an offer. A relay without an age finds the deletion only in its daily scan, so its offer looked like a new upload. The other relay had no trace of the erasure.

**Fix.** A relay that erases a file early keeps a mark with the first 8 bytes of its ID for 32 days. An offer of an unpinned file has an age of at least 1 ms. A relay with such a mark takes any age for expired, so it fetches the file only if a value refers to it. A new upload is pinned, and removes the mark.

**Other places.** The daily scan itself offered the file with an age near 0, and so did `until-current` on a relay. The mark covers both.

**Rejected.** An offer "of the cache" needs no mark, but a relay that lags behind the reference would then confirm a copy that it lacks.

**Cost.** About 50 B in `attachments/UNREFERENCED` per erased file, and its entry in memory. An offer from a relay of the fourth release has no age, and still restores the file.

**Tests.** The case `until_current_restores_erased_attachment`, `TestRelayRemembersAnErasedFileAcrossARestart`.
