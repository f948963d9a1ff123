# A relay that lagged made a tablet give up its layers

**Found by** the audit scenario on 1,000 nodes, at aa938e12: 6 of 4,910 plans ended with "cannot merge a relay's layers".

**Symptom.** The tablet took blocks for its whole backlog. Three of them later removed up to 1.5 MB of layers that they had not installed, which the checker reports.

**Cause.** There were two, with three plans each.

1. "The relay cannot read a value whose edit has no base here." The tablet asked its upstream for those values. That was not the relay of the offer, and probably had not merged the last cut yet.
2. "It lacks their starting cut." A fetch covers the log as it was at its start, but the offer came from the catalog of a later moment. One relay had 60,714 blocks, and a second later offered layers from a cut of 62,651. Both of its tablets stopped at 60,724 blocks.

**Fix.** The values are requested from the relay of the offer, or from one that has announced as many blocks as the last cut has. A relay offers only layers that start within the fetch.

**Other places.** The files themselves may be requested from any relay, since a refusal by another one than the sender is waited out. The repair of a damaged file asks each peer in turn.

**Cost.** With only a lagging relay connected, the tablet waits up to 15 s for it before it takes blocks. A count does not prove that a relay has the cut, so one that is ahead with other blocks can still end a plan.

**A wrong guess.** I first blamed the second on read timeouts of the overloaded relay. The tablets had staged no block.

**Tests.** `TestRelayThatLacksTheCutIsNotAskedForItsValues` and `TestOfferedLayersStartWithinTheFetch` fail without the fix.
