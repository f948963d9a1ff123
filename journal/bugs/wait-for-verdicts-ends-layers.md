# A merge that waited made a tablet give up complete layers

**Found by** the audit scenario on 1,000 nodes, at ca76bc4a. Five tablets logged "no relay sends the layers" 15 to 18 s after their second offer, although they had all files. They took blocks, and removed 0.3 to 0.8 MB of layers, which the checker reports.

**Cause.** Only a step of the merge took the values that a relay had sent for edits without a base. The merge takes no step while the store has undecided versions, and it can find those itself, after an earlier installation and late conflicts.
The values then seemed outstanding, so the wait for the peers' verdicts counted as a stall of the relays. This follows from the code and fits the records, which do not show undecided versions. It is not proven to be what those five met.

**Fix.** The values are taken whether or not the merge may run.

**Other places.** The progress of the files, and the repair of a damaged one, do not depend on the merge.

**Cost.** Such a tablet now waits for the verdicts with its fetches paused, as one without missing values always did. Why they took 15 s is not known; a query waits for every peer, also a paused one.

**Tests.** `TestValuesAreTakenWhileTheMergeWaits` fails without the fix. The scenario was not run again before this entry.
