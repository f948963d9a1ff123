# A tablet ignored the new address in a dial request

**Found by** a model tester. A relay returned at an address that only tablets reach, and the fleet was still split 120 s after the tablet that joined it had stopped.

**Cause.** A tablet skipped the requested address if it had any entry of that name, even a failing one, or already counted the relay as lost.

**Fix.** `handleDialRequest` learns the address if all known ones fail, whether the relay is lost or not. A request only ever extends the time for which the relay counts as lost.

**Cost.** A tablet may keep an address that only relays reach.

**Tests.** `TestDialRequestReplacesAFailingAddress`, and the case `dial_request_ignores_new_relay_address`.

## The relays often did not have the address

The case still failed in 4 of 8 runs. The saved address books showed why: in each failing run only the joining tablet had the new address.

| Cause | Fix | Test |
|---|---|---|
| A tablet sent its member list only on the new link. If its link to the moved relay opened second, the other relay never heard of that. | It also sends the list on its two oldest relay links. | `TestRelayLearnsTheAddressOfATabletsLaterLink` |
| Even in the passing runs only that one relay had the address, so only its followers were asked. | A relay lists a tablet's new address to the other relays for 30 s. They do not forward it, so a retired relay still leaves the lists. | `TestRelayForwardsATabletsAddressHintOnce` |
| A tablet ignored the address until its obsolete one had failed, which took a second request. | It adds every unknown address. | `TestFirstDialRequestReplacesAnUntriedAddress` |

The case then passed in 8 of 8 runs, with the address on every node. It converged in 37 s, as the passing runs had before. Inferred: the first request precedes the 10 s for which the new address must have failed.

**Cost.** Up to two more short frames for each relay link that a tablet opens, and one member list to each relay for each new address.

An obsolete address that is a tablet's seed was [a further bug](obsolete-seed-delays-dial-request.md).
