# A case of a download by key ranges sometimes got layers

**Found by** CI, which failed `unreadable_auxiliary_file_prevents_start` in its set-up. The tablet's log said "downloading layers".

**Cause.** The relay chooses by the layers that it has built by then. Two layers of 8 MB count as a large, efficient chain, and one does not.

**Fix.** The product is right. The case's tablets use no layers, and its relay prunes, so only key ranges remain. The writes, the link, the damage and the assertions are the same.
