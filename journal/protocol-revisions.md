# A revision and capabilities instead of bridges

## The problem

Each change to the protocol between two releases had kept the name `dagkv/4`, and had added code for the peers of the builds before it.
A census found about 200 lines of that in seven files, and five known faults that only such a peer could trigger. Two examples show the pattern:

- A wiped relay of an earlier build sent no count of 0, so a tablet waited 5 s for that count. Short connections then starved the upload, so the wait was summed over connections, in a map that outlived them.
- A relay could not mark its own query, since earlier tablets dropped unknown fields when they forwarded it. It therefore denied every block about which it had any open query.

Nothing told a node what its peer could do, so each feature guessed from the peer's behaviour.

## Options

| Option | Result |
|---|---|
| Keep `dagkv/4`, and bridge to it | The merge by name changes snapshots and blocks, so a bridge would keep the whole old merge. Rejected. |
| One ALPN name per revision | It needs no new field, but the refusal is a TLS alert, which cannot say which end is older. Only one handshake in eight identifies the peer. |
| **`dagkv/5`, with a revision and a list of capabilities in the hello** | Chosen. It adds 5 bytes to a hello. The error names both revisions and the node to upgrade. |

The revision separates unreleased builds. After a release, a feature is a capability, and a connection uses the common ones.
Edits are the first capability, since they were optional already. A test runs each end without it.

## Wrong guesses

- The first version used no capability until the peer's hello had arrived, and treated a request for an uncommon one as an error.
  But a tablet sends its first fetch before that hello, to save a round trip. That catch-up then came without edits: 76 bytes per write instead of at most 10 in `TestUnusableSegmentIsBuiltAgain`.
  A node now assumes its own capabilities until the hello, and ignores a request for one that it lacks. A future capability must allow that, or wait for the hello.
- The census listed the open file description lock as code for earlier programs. It stays: `flock` would not conflict with the lock of a running third release, and two processes could then open one directory during an upgrade.

## Keeping the fourth release's revision

Layers were built while the revision was still unreleased, and raised it from 20 to 24, and the store's from 2 to 3. Then 2bb644c became a release, whose changelog says that later ones sync with it.

| Change | What the fourth release did with it | Choice |
|---|---|---|
| Chunk format 4: a flag for groups of short names, and no flag for edits | It ended the connection. | Format 3 again. Groups are a last section that is omitted if empty. A peer without capability 2 gets their floor, which is what that release makes of any name after 16 overwrites. |
| A request without the flag for edits | It misread all later flags. | The flag is sent as 0, and ignored. |
| The query `superseded` | It refused it, and a refusal makes the asker wait for that peer. | Capability 3. Taking such a peer for one that knows nothing would let a merge show a false conflict, so it is not counted at all. |
| A resumed header | It took the offset for one in the payload. | Capability 4. |
| The attachment bytes of a device record, before its rows | It read them as rows without an owner, and ended the connection between two relays. | They follow the rows, whose decoder ignores a rest. |
| The access 3 of a grant | It refused the statement, and ended each connection that brought it. | A further entry for a dataset that does not exist. A capability cannot help, since a relay cannot sign a translation, and withholding the grant would leave the old access in force. |
| Store revision 3 | Revision 2 was refused. | It only adds keys and files, so a start raises the number in place. |

Breaking the protocol once was the alternative. It would have cost each fleet a day on which tablets cannot upload, to save about 80 lines.

The costs last only while a fleet is mixed. No layers are built while the root is a relay of the fourth release, and its tablets get snapshots without edits. A device that leaves a dataset waits until it reaches an upgraded relay.

A wrong guess: the first version counted a relay for layers only after its hello. A tablet that resumed a download after a restart then saw no relay, and fetched blocks instead.
The first version of the mixed case also passed without the floor, since its relay had preferred key ranges, so no tablet had a group. The case now requires layer files.

`fourth_release_syncs_with_current` and `released_datasets_open_whole` run the released binary beside the current one.
