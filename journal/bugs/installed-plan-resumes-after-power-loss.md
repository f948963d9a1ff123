# An installed plan of layers resumed after a power loss

**Found by** the simulator, in seeds 705459 and 704099 of 4028846b.

**Symptom.** Seconds after an installation, a tablet lost power. It then paused its fetches, requested the same files again, and discarded them as their headers arrived.

**Cause.** The plan's file was removed without a sync of its directory.

**Fix.** The directory is synced after that removal.

**Other places.** A crash between the installation and the removal still resumes the plan, which then ends in the same way.

**Cost.** One sync for each saved plan.

**Tests.** `TestInstalledPlanDoesNotResumeAfterAPowerLoss`.
