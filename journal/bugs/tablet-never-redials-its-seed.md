# A tablet never redialled a seed that had closed its own link

**Found by** the simulator, in seed 370545 of a5249b7: a relay and two tablets never got a block of the other four nodes. The seed fails in the same way at 4a49122.

**Trace.** The two groups were joined only by a tablet whose seed was another tablet. After a restart of the first, the seed's dial won the race, so the link was inbound.
Both then found a relay, each a different one, and the seed closed its outbound link as redundant. Nobody dialled again.

**Cause.** A tablet with a relay redials a seed that is a tablet only while `isNeighbour` is set, so that a seed with too many links can shed it. Every disconnect message cleared that flag,
also one for a link that was not dialled as a seed. The seed cannot know that it is the peer's seed, and the rule that keeps a link to a seed applies only to the node that has dialled it.

**Fix.** A disconnect clears the flag of a tablet's seed entry only if the link was dialled as a seed. Otherwise the tablet dials the seed after 10 s, and that link stays.
The same applies to a link that the tablet has dialled at a learned address of its seed, and to an inbound one that it sheds itself.

**Cost.** One more dial. If the seed's configured address is dead, its tablets keep dialling it: ten made about 133 dials per 20 s, against 40 at 4a49122. A seed above its degree then sheds that link as before. No message changes, so the seed may run an earlier release.

**Tests.** `TestTabletRedialsASeedThatHasClosedItsOwnLink` and the case `tablet_never_redials_its_seed` fail without the fix. The seed converges in 31 s.
`TestTabletWithARelayDoesNotRedialASeedThatHasDisconnectedIt` guards the shedding.
