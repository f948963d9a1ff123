# Relays without a dataset reported the severity info

**Found by.** A model tester of the operator's tools.

**Symptom.** Two relays that had started without `dagkv init` stayed "about 0 blocks behind" at the severity `info`, which promises an end without intervention.

**Cause.** A joining node with any connected peer fell through to the message of a catch-up.

**Fix.** It is a warning with an action if neither the node nor a connected peer has a block.

**Cost.** None.

**Tests.** `TestDeriveHealthReportsRootCause`, `cases/status/relays_without_init_report_info.py`.
