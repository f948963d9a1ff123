# The fleet's lists were misread as UTF-16

**Found by.** A model tester of the operator's tools.

**Symptom.** With `enrolled.txt` and `revoked.txt` saved as UTF-16, or with CR line endings, `fleet revoke` called a listed name unlisted, and `fleet enroll` accepted a revoked one.

**Cause.** `containsName` removed only a UTF-8 byte order mark, and split only at LF. `appendName` added UTF-8 to any file.

**Fix.** The reader decodes UTF-16 and splits at CR too. The writer appends in the file's encoding, with one write.
Earlier releases have appended UTF-8 to such lists and could read those lines, so the reader also searches the undecoded bytes.
If that left an odd size, UTF-16 would be misaligned. The writer then appends UTF-8 of even length, so concurrent processes all see the same parity.

**Rejected.** Converting the file to UTF-8 loses the name that another enrolment appends meanwhile, unless every release takes a lock.

**Cost.** Each lookup copies the list once more.

**Tests.** `TestListsKeepTheirNamesInEveryEncoding`, and the case `fleet_lists_ignore_utf16`.
