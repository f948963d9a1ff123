# Tablets missed a relay's new address

**Found by** a model tester of fleets.

**Symptom.** 11 of 20 tablets stayed offline beside a relay that had moved.

**Cause.** The next member request was up to 15 minutes away, and was advanced only without any relay.

**Fix.** A tablet that has lost a relay and has no replacement asks every 30 s. A new address ends its dial backoff. A tablet with two working relays still asks only every 15 minutes.

**Cost.** One member list per 30 s in that state.

**Tests.** `TestTabletLearnsTheNewAddressOfALostRelay`, `cases/connections/tablets_miss_new_relay_address.py`.
