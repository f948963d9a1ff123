# An obsolete seed delayed a dial request

**Found by** a model tester. A cut-off relay had moved, and its old address was a seed of every tablet. Convergence took 96 s.

**Cause.** `canDial` refused a relay's other addresses until its seed had failed three times, and a request causes one dial in 30 s.

**Fix.** For a lost or requested relay one failure suffices. The other address stays queued, so the same round dials it.

**Cost.** After one failure of the seed, a tablet may reach such a relay by another route than the operator's.

**Tests.** `TestFirstDialRequestBypassesAnObsoleteSeed`, and the case `obsolete_seed_delays_dial_request`.
