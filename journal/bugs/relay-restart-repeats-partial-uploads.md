# A relay's restart repeats partial uploads

**Found by** a model tester of the transfer protocol, with `cases/transfers/relay_restart_repeats_partial_uploads.py`.

**How it showed.** Twenty tablets had each uploaded 80% of 1 MB when their relay restarted. They sent 1.66 times the bytes.

**Cause.** A request offers four prefixes, the peer's own first. The sender and the order of the files were only in memory, so after a restart every peer was offered the same four.

**Fix.** The file name has a hash of the first sender's name, and a start orders the files by modification time. The case now sends 1.02 times the bytes.
A peer's own prefixes take at most three of the four entries, since four abandoned ones would hide the block that it takes over from another peer.

**Cost.** A new form of file name. The files of earlier releases still resume, as those of an unknown sender.

**Tests.** `TestUploadsAboveTheByteLimitResumeAfterARestart`, `TestAbandonedPrefixesDoNotHideTheNewest`, `TestLongestPrefixResumesAlsoWithoutASenderTag`.
