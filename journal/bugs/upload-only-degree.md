# Upload-only tablets split a site without a relay

**Found by** a model tester of fleets.

**Symptom.** With 36 of 40 tablets in `upload_only` and no relay, the other 4 had not converged after 240 s, and some reported `current`.

**Cause.** Links to tablets that forward nothing counted towards the degree, so the 4 stopped dialling. They met only by chance.

**Fix.** The tree reports such a peer as a leaf. Leaves count neither towards the degree nor in the link count that a tablet reports, and they are disconnected first.
Leaving them out of the degree is not enough: a site with under four forwarders would dial and disconnect its leaves for ever.
So a tablet skips known leaves for 10 minutes, or until its own mode changes. An upload-only tablet seeks one forwarder.
At first every forwarder could disconnect a leaf that had three of them, and all did so at once. Now only those that came last do.

**Cost.** A tablet that finds too few forwarders dials each tablet of its site once in 10 minutes. A forwarder may have more than ten links.

**Tests.** `TestUploadOnlyTabletsDoNotSplitASite`, `TestTabletsThatLeaveUploadOnlyFindEachOther`, `cases/connections/upload_only_tablets_split_site.py`.
