# A damaged renewal in the credentials file prevented a start

**Found by** a model tester, from the code. One flipped bit in the renewal made the whole credentials file invalid, although the data directory had an intact copy.

**Cause.** `LoadCredentials` accepted only a file whose whole chain verified.

**Fix.** It falls back to the enrolment in that file, which the CA must have signed. The start then applies the other copy of the renewal, and rewrites the file.

**Cost and limits.** If both copies are damaged, the enrolment's expiry time applies. Damage to the key, the enrolment or the CA had [a later fix](damaged-credentials-prevent-start.md).

**Test.** `TestCredentialsLoadWithADamagedRenewal`.
