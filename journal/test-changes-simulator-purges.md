# Changed test: the simulator accepts a relay's repeated delete

A model reviewer, who did not write the change, checked `acceptRepeatedDelete`. Before it, the model refused every write that no client had submitted, apart from purges and carriers.

**Verdict: needed, but looser than the product requires. Accepted with one more condition.**

| Question | Finding |
|---|---|
| Can it hide the loss of a write? | No. The block has one operation, which supersedes one version that its own ancestors have superseded. Its time is the earliest possible one, and the model then compares every state with that tombstone in it. |
| Does it require a fault? | **It did not.** A relay that repeated deletes in a fleet without any false count would have passed, and the feed would show deletes that nobody made. It now requires `mayReturn`, the existing condition under which that version may be live on another node. |
| Does it check that the ancestors have purged the key, as its comment said? | No, only that some block has. A relay may know the purge from a state, so the comment is corrected. |
| Does it check that the author is a relay? | No. The model does not know roles, and accepts a purge in the same way. |
| Does a seed reach it? | None of 199 odd seeds from 1 to 399 did, with a print in the function; 333 was stopped for its time. Only odd seeds purge. So the repeated delete is tested by `TestMiscountedDeleteRevivesNoValueOnARelayWithAllHistory`, and not by the simulator in CI. |

`TestRepeatedDeleteNeedsAPurgedVersionThatMayReturn` has the accepted block and four refused ones. Its row "no fault" fails without the new condition.
