# A slow download of layers ignored a fast tablet

**Found by** a model tester of the core.

**Symptom.** A tablet took layers at 15 kB/s for over 60 s, while a current tablet at its site was connected.

**Cause.** Only relays have the files, and an active plan pauses all fetches.

**Fix.** If package `selection` finds the plan slow, and a ready tablet has over half of the missing blocks, the plan is suspended for 10 s. It stays so while the blocks are expected to take under half of its time. A failed trial is repeated after 1 minute to 1 hour.

**Other places.** The first attempt only suspended the plan, and the scheduler then fetched from the slow upstream for the whole trial. So no relay is fetched from meanwhile. A fast relay that lacks the files gets no trial, and the requests for missing values keep their sender.

**Cost.** A failed trial costs 10 s and the merge so far. The files are kept.

**Tests.** `TestSlowPlanIsSuspendedOnlyWhileATabletIsFaster`, `cases/snapshots/slow_layers_ignore_fast_tablet.py`.
