# A late salvage revived a value that the same device had deleted

**Found by.** A model tester of the read outage fixes, on ext4 over a block device with bad sectors.

**Symptom.** An offline tablet put a key and deleted it. The put was unreadable until the relay had purged the tombstone, and then
returned on every node. An overwritten value returned as a conflict.

**Cause.** A reissue omitted an operation only while a later version of the device was live. The first reissue dropped the only
evidence that the delete had superseded the put.

**Fix.** While a file is kept, a reissue saves the key hash and the time of each version that it supersedes and the store lacks, as the name
of an empty file. A late salvage omits the device's versions of that key up to that time, which also covers a chain of lost writes.

**Rejected.** A setting does not survive a rebuild of the index. A first pass over the kept file fails once an erasure has zeroed the delete.

**Cost.** One empty file for each such key, until no kept file remains.

**Tests.** `TestLateSalvageOmitsAWriteThatTheDeviceHadSuperseded`, `cases/damage/late_salvage_revives_deleted_key.py`.
