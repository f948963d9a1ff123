# Corrections of the simulator

Checked by a model reviewer who wrote none of these changes. None of them touches a check, a limit or an exemption.

| Commit | Change | Verdict |
|---|---|---|
| a082405c | A simulated node passes `HasOnlyTabletAddresses` to its syncer | The old simulator was wrong: `run.go` always sets that field, so no real node waits as the simulated ones did. As strict. With the field, a tablet decides more versions without a relay, and the model checks each of them. |
| 7f1dafc8 | `destroyWrite` skips a block without operations | The old simulator was wrong: it panicked on exactly those blocks. As strict, since every other write is destroyed as before. |
| 85a2ee44 | An index with 32 overlapping runs is compacted | As strict in its checks. Seeds 700362, 700875, 702853, 703110, 703244 and 703534 of 4028846b fail at the same nanosecond with and without it. |

Two differences from a real node remain:

- With fixed links, a dialer keeps the role of an address through a wipe. A real one forgets it until its next handshake, and meanwhile waits for a relay's verdict on format 1. The simulator misses that wait.
- A simulated compaction meets no crash and no disk error, as the [manual](../docs/simulation.md) says. The simulator had no compaction before, so no such coverage is lost.

## A scripted seed and a marker

Checked by a model reviewer who wrote neither change.

| Commit | Change | Verdict |
|---|---|---|
| 9a6d341a | Seed 750000000 detects `absence-deletes` | As strict. It only adds a seed: the random ones, the expected message and the checks are unchanged, and `inflateContext` draws in the same order. With the defect, that seed fails with "I1: ... lost winner". It covers a tablet that takes a state, and no relay that does. |
| 2ace394a | The marker of `late_branch_starves_live_tablets` accepts a second message | Looser by exactly one assertion, "the relays lack the late writes after 90 s". No other line of the case or of its library has that text, so set-up errors and crashes still fail. That assertion does not tell slow writes from ones that never arrive, and when it fails the lag is not measured. |
