# A relay receives its staged branch again

**Found by** a model tester of fleets, with `cases/transfers/filled_gap_resends_staged_branch.py`.

**How it showed.** When the gap below 150,000 staged blocks was filled, relays that had staged them received up to a third again.

**Cause.** Their streams from other relays had started before the staging, so the senders knew nothing of it. Only tablets restarted a stream after staging.

**Fix.** A relay that a fetch leaves with at least 128 staged blocks restarts its streams from its upstream and its subscribed relays.

**Cost.** One request on each of those streams.

**Test.** `TestUpstreamDoesNotResendABranchThatARelayHasStaged`.
