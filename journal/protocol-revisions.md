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
