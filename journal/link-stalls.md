# Stalls on ordinary links

Five known issues had a slow or flaky link as their only trigger. The figures are from the scripted tests of `syncer` in simulated time, unless they name a case.

## Connections of under 50 kB

**Problem.** Sixty connections of 3 kB delivered no block of 1 kB. Seed 775 of the simulator (commit 3114867) failed I8 at 50 kB. Its trace shows equal tablets that sent
a request of 4 kB at each change of the tree, and a query of 9 kB for the removal of contact rows. The cause is the same: a cut message delivers nothing, and seven sizes assumed 50 kB.
Those were the first pack, the fragment, the least resumable block, a request's two lists, a discovery's sample, a claim and a probe.

| Option | Outcome |
|---|---|
| Start every connection at 512 B and double | Rejected without a run. It adds round trips to each discovery on a sound link, and cannot bound the request, which is the first message. |
| The sender halves its sizes after a failure | Rejected. It has written a whole window to the socket, and does not know how much arrived. A tablet also changes relays. |
| **The receiver reports what its last interrupted connection delivered, and both ends keep each message to an eighth of that** | Chosen. A sound link behaves as before. It replaced the eight small rounds that followed a cut. |

| Connections until both are equal | 3 kB | 12 kB | Before |
|---|---|---|---|
| 50 blocks of 1 kB, down or up | 26 | 5 to 7 | No block at 3 kB |
| The worst of seven cases, with a snapshot, 600 heads and blocks of 30 kB | 30 | 7 | Not run |

The cost is one lost connection, and small messages at the start of the next one, also after a single cut. The transcript `resume` has 21 more fragments for 16 kB.

The links of a block are in the pack's header, and take about 9 kB for 256 parents. Twenty connections of 6 kB did not deliver such a block.
A header depends on the stream, so the first guess was that it needs a second, self-contained encoding. But a block that no connection completes becomes the first pack of each, and so gets the same header.
The digest of a resumable block therefore includes a header that takes over a quarter of the connection. That block now takes 3 connections of 6 kB, or 5 of 3 kB.
A smaller header stays outside the digest, so that a large value is still resumed at any point of a stream.

## Thousands of heads

**Problem.** Concurrent blocks settle nothing but themselves, so 3,000 heads cost 78 kB of questions before the first block, although both sides had them all.

Shorter IDs gain a factor of four at most. A Bloom filter is not exact. The request's digest of all heads helped only if nothing had changed on either side.
Instead the request has the XOR of up to 128 groups of heads. The sender compares those with its heads, and with the heads of its log up to the requester's newest block, which is what a tablet has after an interrupted catch-up.
A node that has joined its heads in writes of its own digests the heads before those.

The first block now arrives on the first connection of 50 kB, and a relay asks a tablet with a prefix of 3,000 heads about at most 20 blocks. A request with 300 heads has 1.1 kB instead of 4.1.
My first version digested the heads before the oldest unreplicated write, and failed the test, since the join was in a later run of writes.
The faster start also exposed a question about blocks that the peer had just sent, so a plan now starts from the last of those.
A tablet that uploads joins of heads which the relay has since linked itself still asks about each head. That is less than the joins themselves cost.

## Missing bases

**Problem.** Later packs name a block by a hash that depends on its value, so each pack with a missing base took a round trip of its own. Two earlier fixes reconnected for whole values, under a rule with two constants.

Whole values cost ten times the bytes. The sender cannot know which bases the tablet has dropped. But the receiver can parse the waiting packs without their hashes, and look up their bases.
So one request now covers 8 MiB of waiting packs, and the reconnect is deleted. Fifty packs that each lack a base take two requests, instead of sixteen and a reconnect.
A base whose key an earlier waiting pack writes is assumed to be that value. A wrong guess costs one more round trip.

## An unreachable block

**Problem.** A waiting tablet polled each peer, and so never became idle: 550 B/s with 20 relays.

Longer intervals would delay the block's return. Instead the peer keeps a repeated probe, repeats the lookup itself, and answers when the result changes or when it can serve its state.
A waiting link now carries as many bytes as an idle one, and the block arrives within 2 s of its return. The polling stays until a peer has refused its state for 10 s, since those answers time the wait of a recovering node.

## Dead connections

The known issue added 46 s for a dead connection to 20 s between dials. They do not add up: a tablet dials at the full rate for two minutes after it has lost its relays, and `idle_tablet_converges_after_silent_outage` passes.
Two paths did come close to 60 s, by the code. The tablet of a pair that does not ping waited 67 s, or 56 s if it had dialled, and a source with doubled timeouts was probed after 54 s. Now those take 48 and 46 s.
The idle interval and the offline interval are now derived from the convergence time, with their old values. An idle interval of 30 s would leave 10 s more for a backlog, for a third more idle traffic; I kept 40 s.
