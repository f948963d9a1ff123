# Failures of fresh simulator seeds

About one fresh seed in 200 failed. Each was traced before a check or the product changed.

| Seed | Cause | Change |
|---|---|---|
| 4057 | The verification took a carried version for an unsent write, although the peer had purged its original. A deleted value could return. | The dot of the original counts too, and a peer with all history is asked by hash. |
| 3194 | A state merge raises no count for a clone's block whose dot a stored block has. A new tablet awaited that head for ever. | Such a target is ambiguous, so later heads replace it. Probes keep their answer, since "unknown" would make the peer take state. |
| 3217 | Only the relay could repair a difference. One request for that was lost in a cut, and another was omitted as an answer to a request. | Each connection asks once for each difference that a verification has left. |
| 4304 | A fetch restarted at once whenever its sender reported a stored block as pruned. | The second such report keeps the backoff. |
| 4206 | A full relay verified every 15 s, and fetched the same refused chunk. | It waits for space, or for a new block. |
| 3737, 3261, 3624, 4083, 20641 | The checks were wrong: about a forged block without a rival, the list of a pinned view, and a destroyed write whose outcome was unknown. | The checks |
| 20603 | A purged tombstone returned from before the fork of its writer, which is a [stated limit](collected-purges.md) that the model lacked. | The model |
| 2284, 4437 | A cloned node with a full disk has no room for the carriers of its unconfirmed writes. | None. It keeps those writes, and stalls. |

## The allowance for a late original

`mayFollowItsName` allows a superseded version whose block a false count has let a descendant precede. The check after convergence does not use it, so it hides no lasting fault.
It also allowed that version as the winner, which the guarantees do not, and now allows only a conflict. That conflict is a wrong answer until the next digest scan.
A lookup of the name would avoid it, but every merge of a pruned node would have to read.
