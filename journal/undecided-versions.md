# Versions that only a name can decide

## The problem

A version of the first release, or one that a forwarder has copied, has no dot that a context counts. A node that has forgotten its name cannot tell "overwritten long ago" from "a concurrent edit",
and showed it as a conflict until a verification removed it. Three known issues were this one fault, reached by a carrier, by the carrying of a staged block, and by a snapshot.

## The options

Only the last two were built.

| Option | Verdict |
|---|---|
| Never forget the names of such versions | A merge is blind, so it cannot tell which superseded versions lack a dot. By time, a busy key of the first release keeps a name per write, in every snapshot. |
| Hide the version until a peer confirms it | A true conflict is then missing, which is another wrong answer, and the forwarder exists to deliver those. |
| Fail the reads of that key | One key would fail scans, watches and indexes, and nobody could resolve a conflict that they cannot read. |
| Take the sender's state in place of the carrier | A snapshot and a verification on every tablet. The sender may be the node that lacks the overwrites. |
| Ask the peers for the name before the merge (d5d33be) | It passed every test, and failed about 3% of fresh simulator seeds. The peer had often named a true conflict by a write that the asker lacked, so the asker hid it too early. I had foreseen that, and had guessed it to be rare. |
| **Ask the peers for a witness before the merge** | Chosen. It costs one round trip where a relay has all history, and nothing for any other block. |

The store finds such a version in one way for all three routes: it is at or below the floor, has no name, and would stand beside a later version. A carrier then stays staged, and an installation is repeated.
A witness is a list of dots whose count proves that a replica has merged the version: that of a carrier, or the heads of a prefix of the peer's log. A replica that has merged a version and lacks it has superseded it, so no answer can hide a conflict.
A peer that has the name, and no write of the key beyond the asker's, needs no block for that and sends the empty witness.
A peer that has the later versions and no floor above the version gives a final verdict, which ends the wait. Any other asks its relays, since the first test had a relay whose own hole hid the name.

An entry from a snapshot does not say whether a carrier has brought it. So an installation also asks about an ordinary version in that position, unless this node has merged its block. That needs a late edit
below the floor, and a later version that its holder lacks, such as an unsent write. A tablet that only catches up never asks.

The first version asked about one carrier at a time, in queries of 2 kB. A chain of 760 then took over a minute in the simulator. In one run of the scenario `upgrade` at a load average of 250, a tablet's snapshot took 155 s, probably for that reason.
The blocks behind an undecided one now join its query, which has up to 32 kB.

## A node's own carriers

A recovery carried its journal and its retired store without that query (seed 112027). It now checks every carrier before the commit, and waits like any other merge.
Stopping at the first undecided one would take a round trip and a new scan for each, so the scan goes on without committing, and they share a query. The migration still does not ask, since it runs before any peer.

Seed 111073 looked undecidable, and I was wrong: two peers had the proof and did not send it. Each of these changes has a test that fails without it.

| The peer has | Why it sent no witness | Change |
|---|---|---|
| The position of the first carrier | It read the dot from the block, which it had pruned. | The index entry has the dot, which adds about 10 bytes for each carried version. |
| The name, and an earlier conflict | Any entry that the query did not list counted as a write beyond the asker's. | Only an entry above the version can supersede it. |
| The name, and a later version that the asker has overwritten | The same | The dots of those entries are a witness. |

Seed 112620 needed no query. An index does not record which write has superseded a name, so the carrier of one of its versions lists every live one that the index names.
The merge took that list as evidence that the version's count was false, and added a version that it had long superseded. If the count says so, the carrier now only removes the listed ones.

## What no design can fix

Let a pruned node T have overwritten a key 40 times, and let its only peer P have a version v of that key without a dot. In one history the first overwrite had superseded v. In the other, v is a late edit that no writer had seen.
Both nodes have the same bytes in both histories, except for hashes that neither can open. If T drops v, the second history loses a saved write. If T shows it, the first has a false conflict.
If T waits for a node with the name, T and P never converge in a partition, nor in a fleet that has pruned everywhere. P cannot take T's state either, so T's new writes would stay on one disk.
So T shows v once every peer in reach has answered without a witness that T counts. A node without a peer waits, and so does [a tablet without a relay](bugs/upgraded-tablets-show-false-conflicts.md). `TestFormat1VersionThatNoNodeInReachCanDecideIsKept` has that history, and a relay with the name still asks for a verification when the carrier reaches it.

A witness can also be too late. Its prefix ends up to 256 blocks after the first heads with dots, so a snapshot from before that does not count it. That matters only if the key is also written during the query.
