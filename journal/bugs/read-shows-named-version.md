# Reads showed a version that had merged after its name

**Found by** the simulator, and a review of the design.

**Symptom.** A superseded version was a conflict until writes paused for 2 s, while verifications passed.

**Cause.** A merge is blind, the digest omitted the version, and only its scan removed it.

**Fix.** A read of a key with several versions looks up their names in the same view of the index.

**Other places.** `verify` and the purger still see the stored version. If another relay purges its key first, it is the only version, and shows until the scan.

**Cost.** A seek for each conflict that a read meets.

**Tests.** `TestReadsOmitAVersionThatMergesAfterItsName`, and the simulator without that exemption.
