# The check before a wipe never ended on a node with one link to a relay

**Found by** a model reviewer of that check.

**Symptom.** All relays were up and had everything, and `--until-current` timed out with "fewer than two ready relays":

- on a relay with an attachment that reaches only a central relay, as behind a firewall. The runbook's upgrade waits for that command;
- on a `metered` tablet whose relays run the fourth release. Its background sync always ran into its timeout, and it left no dataset.

**Cause.** The check had begun to need two relays. For blocks the first relay asks the second, but for a relay's attachments both had to be connected. A relay of the fourth release refuses to ask for blocks too, and a metered tablet has no second connection.

**Fix.** A relay with one connected relay sets `AsksForSecondRelay` in its queries for attachments. That relay asks its other relays, and offers them what they lack.
Its unpinned copy would prove nothing here, since the second copy may be the asker's. A metered tablet keeps a standby for 10 s after each refusal.

**Other places.** Leaving a dataset uses the same check.

**Not fixed.** A node that can reach only one relay still waits until that relay is upgraded, which is the documented order.

**Cost.** Two optional fields. A metered tablet makes one more handshake for each check while its relay refuses.

**Tests.** `until_current_stalls_on_relay_with_one_link`, `metered_tablet_stalls_on_fourth_release_relays`, `TestOnlyConnectedRelayAsksForTheSecondCopy`, `TestRelayThatIgnoresTheQueryForASecondCopyCountsOnce`, `TestCopyCheckOfAMeteredTabletRequestsAStandby`.
