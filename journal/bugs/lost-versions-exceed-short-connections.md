# The list of lost versions kept a tablet with short connections from joining

**Found by** a model tester of [the longer list](lost-versions-go-unrecorded.md), which caused it.

**Symptom.** With about 8,800 lost versions on the relay, a new tablet got no byte of the state in 3,857 connections of 32 KiB.

**Cause.** Each connection sent the list from its start, before the offer of layers or the snapshot.

**Fix.** Each message has a digest of the list so far. The receiver saves the last one and returns it in its hello, and the sender skips that prefix.

**Still open.** A tablet that alternates between relays with different lists starts again at each change, unless the saved prefix is common to both.

**Cost.** One setting, and 11 bytes in the hello of a node that has received a list. A message has 256 hashes, and each costs the receiver one sync.

**Tests.** `list_of_lost_versions_exceeds_short_connections`, `TestListOfLostVersionsContinuesAfterAKnownDigest`.
