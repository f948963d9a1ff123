# The replacement of a dataset's only relay was not found, or was given advice that did not work

**Found by** model testers who followed the runbook as a user and as an operator.

**Symptom.** There were three.

1. A new relay took over a dataset at another address. Its tablets kept dialling the dead one, with unsent writes, although other relays of the fleet were up.
2. A backup that was started under a new name stayed `recovering`, and its status advised a grant. The step that works, `dagkv fleet dataset`, was missing from the runbook too.
3. A restored relay whose only peer was a new tablet was "about 0 blocks behind", and after 45 s both advised a lower MTU. Only `dagkv force-ready` ends that wait.

**Cause.** A tablet without a relay asked only its seeds for statements, and its seed was the dead relay. The status had one advice for every device without rights.
And the health could not see that a peer was joining or recovering, so it took any connected peer for one that can supply the node.

**Fix.** A tablet without a relay also asks two relays that its descriptors name and that it does not dial already. It always has the descriptor of `default`, and if there is none, it holds that dataset and learns every relay there.
A relay without rights is told to repeat `dagkv fleet dataset`. Each connected peer has its `state` in the status, and a node that lacks no block and has no peer that can supply it gives a warning with the remedy.

**Options.** The relay of the third case could become ready by itself. It cannot tell a lost site from one whose tablets are about to return with writes that it had shown, so that stays the operator's decision.
A rotation through all relays of `default` would outlast more failures, but each new address is dialled outside the rounds of an offline tablet, and so wakes its radio.

**Other places.** A tablet that holds a second dataset, with a relay in reach, learns the descriptor there. A relay already connects to the relays of other descriptors.

**Cost.** An offline tablet dials two more addresses. A tablet that reaches only such a relay keeps a connection to it, with a keepalive every 10 s.
If its seeds, its own relays and both of those are gone, it still needs a new `--peer`.

**Tests.** The cases `tablet_misses_replacement_of_only_relay`, `replaced_relay_with_new_name_stays_recovering` and `restored_relay_with_new_tablet_blames_network`, and four rows of the health's table test.
