# A new tablet lacked restored values, since its layer preceded their return

**Found by** a model tester, whose new tablet was `current` without orders for 3 s in another case.

**Symptom.** Under five writes a second, a tablet that joined by layers still lacked 70 restored orders after 70 s, and was `current`.

**Cause.** The root takes no cut for a repair that brings no block. A tablet trusts layers from the empty state, and state digests need a quiet moment.

**Fix.** A node that records a new lost version verifies its state afterwards.

**Still open.** By the code, a tablet that has taken the state with the loss, and is offline during the repair, waits for a quiet moment or its daily verification. So does one that joins by a layer from before any other repair. Neither has a test.

**Cost.** One verification for each node and loss.

**Tests.** `layer_from_before_a_repair_omits_values`.
