# mDNS did not dial known addresses

**Found by** a model tester of fleets.

**Symptom.** Two groups of tablets on a healed LAN stayed apart, and all reported current.

**Cause.** A discovery dialled only new addresses, as if a known address were a path.

**Fix.** An address that answers is dialled until it has been connected once since it appeared or failed. Dialling at every query was rejected, since a site would never become idle.

**Cost.** Up to two more handshakes per query, until each neighbour has been reached once.

**Tests.** `TestDiscoveryDialsAKnownAddressOncePerAppearance`, `cases/connections/site_halves_never_rejoin.py`, `cases/connections/mdns_skips_known_addresses.py`.
