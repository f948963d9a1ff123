# A site did not find its tablet with a relay

**Found by** a model tester of fleets.

**Symptom.** Four tablets without an uplink never synced through the fifth on their LAN.

**Cause.** A node with a relay did not answer mDNS queries.

**Fix.** Every node answers. Only queries depend on having no relay.

**Cost.** A node with a relay keeps a multicast socket, lists its interfaces once a second, and shows its fleet's fingerprint to the LAN.

**Tests.** `TestMDNS`, `cases/connections/site_ignores_tablet_with_relay.py`.
