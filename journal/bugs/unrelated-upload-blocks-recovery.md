# An unrelated upload delays a wiped device (open)

**Found by.** A model tester of the fix in [the upload barrier](replaced-disk-ignores-uploads.md).

**Symptom.** A wiped tablet waited for another tablet's upload of 2 MB at 5 kB/s. Its health named the connected relay, and advised reconnecting or revoking it.

**Cause.** The barrier counts every tablet's upload, and the answer did not say that an upload was the reason.

**Fix.** Only the diagnosis: the answer names the tablet with the oldest upload, and health and `awaited_uploaders` show it. The wait remains.

**Rejected, without an implementation.** Counting only tablets that have a mark of the wiped device. It may have shown a third tablet's writes, which reach the uploader by any path.
Dating the wipe needs a record that the wipe has destroyed.
Skipping what a tablet has written while it had no other connection is safe, but helps only a fleet with one relay, since tablets keep standbys. Skipping it while the tablet had only
relays as peers is unsafe once one of those is revoked, and does not cover the backlog of a tablet that was offline.

**Why no safe fix is known.** The uploader could name the own writes that it has sent to no peer but this relay, which would cover standbys and offline backlogs too.
But those may have left it in a copy of its directory, from which the wiped device had been restored. That device may have shown them and lost its disk before it announced them to any peer that remembers it.
The uploader and the relays then have the same state as if no copy existed, so any rule that skips the upload in one run reads backwards in the other.
Only the time of the wipe separates later writes from those, and nothing records it. A device that is offline looks the same as one that is wiped.

**Limits.** The name is that of the relay's last answer, so that tablet may have finished while another one still uploads.

**Cost.** One optional field in `Heads`, and one in the status.

**Tests.** `TestStatusNamesTheTabletOfAnAwaitedUpload`; `cases/readiness/unrelated_upload_blocks_recovery.py` is an expected failure.
