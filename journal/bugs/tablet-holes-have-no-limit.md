# A tablet's holes have no limit between two prunes

**Found by** the simulator, with seed 798 at a76866c: a tablet had 68 heads of holes, where I6 allows 64.

**Cause.** A withheld block made the tablet merge 37 states. Its limit of 32 holes applies only to snapshots that it could replace with blocks, and only pruning joins holes.

**Failed attempt.** At a76866c, a tablet with over 16 holes proposed to prune the older half, with a relay's approval as for its retention. The seed failed unchanged, with 68 heads; why no prune followed was not traced.

**Open.** Refusing a needed snapshot would stop convergence. Pruning early would join the holes, but delete blocks within the retention, which a relay may need to fill its own holes.

**Test.** `TestKnownFaultTabletHasNoLimitOnNeededHoles` is expected to fail.
