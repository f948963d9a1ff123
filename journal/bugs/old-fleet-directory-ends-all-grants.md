# An outdated fleet directory ended every grant

**Found by** a model tester of the operator's tools.

**Symptom.** After the fleet directory was restored from an older copy, `fleet dataset --name default` replaced each tablet's grant with one that lacked its depot. All tablets got 403.

**Cause.** Each statement derives from its predecessor in `statements.pem`, and its serial number is the clock. Nothing compared that file with the fleet.

**Fix.** `fleet dataset` and `fleet grant` first read the relay's statements, and adopt the newer ones that this CA has signed.

**Other places.** `fleet grant` likewise lost the record of the datasets that a device must leave, and `fleet dataset` that of former relays.

**Cost.** `GET /v1/statements`, about 1 MB per command for 4,000 devices by estimate. A relay of release 2bb644c lacks it, and is used without the check.

**Tests.** `old_fleet_directory_ends_all_grants`.
