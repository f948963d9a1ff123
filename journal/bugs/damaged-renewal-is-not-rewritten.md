# A damaged renewal file stayed damaged until the next renewal

**Found by** a model tester of credentials, from the code.

**Symptom.** After one flipped bit in `network/renewal.pem`, a tablet had one copy of its renewal for months. A second fault, or new read-only credentials, then left it with its enrolment's expiry time.

**Cause.** A start copied the renewal from the data directory into the credentials file, but never the other way.

**Fix.** A start rewrites `renewal.pem` whenever it differs from the renewal in use, so also after a wipe. It keeps a file whose read was inconclusive, which may hold a later renewal, and a valid renewal of another enrolment, so that a start with the wrong credentials erases nothing.

**Cost.** One file and its fsync at such a start.

**Test.** `TestStartRestoresTheRenewalFile`. Its rows "damaged", "missing" and "outdated" fail without the fix.
