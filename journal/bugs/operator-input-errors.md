# Small faults in the operator's input and runbook

**Found by.** A model tester of the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| The deployment's `init` failed as the serving user. | Root owns the credentials, and systemd creates the directory only at the first start. | The runbook says to run it as root and then `chown`, and where the binary goes. |
| The upgrade's wait could not end on a single relay. | It has no peer until a tablet is upgraded. | The runbook says so. |
| `status --until-current --timeout 2s` took 30 s on a paused node. | Only the node applied the timeout. | The command ends 5 s after it. Without that slack, it would lose the node's answer, which names the cause. |
| `--timeout -1s` waited without a limit. | No check. | Refused. |
| A wait on a node that stopped said "context canceled". | The API changed the error's code and not its message. | Every endpoint says "the node is shutting down". |
| `--peer` and `DAGKV_PEER` dropped all lines but the first. | pflag reads one CSV record. | All records are read. |
| `serve` accepted a `DAGKV_TOKEN` that no client can send. | Only the token file was checked. | The node and the clients refuse it. |
| `--retention-age -1h` erased nothing. | A negative value meant no limit, which the command's documents never said. | `serve` refuses it. `Options.RetentionAge` is documented as "if positive", and is unchanged. |
| `--credentials /dev/stdin` said "found 0 PEM private keys". | A node reads the file more than once. | `serve` refuses a pipe, and says why. |
| `restore` after a killed one said only "directory already holds data". | It did not read `FORMAT`. | It gives the advice of `serve`. |
| A revocation of another CA stayed in that CA's `revoked.txt`. | The name is recorded before the request. | After the answer `invalid`, the command overwrites its own lines with spaces. |

**Still accepted.** Any negative `--retention-bytes` or `--snapshot-min-bytes` has a documented meaning in `Options`. 10de175 told operators to pass `--tombstone-retention -1s`, so refusing that would stop their relays at an upgrade.

**Rejected.** Recording a revocation after the node's answer: a kill during the wait would omit a revoked name from the list from which operators restore lost revocations.
Rewriting the list without the name would lose a concurrent append.

**Cost.** A node with a negative `--retention-age`, or with credentials in a named pipe, no longer starts.

**Tests.** `TestScripts/badinput`, `TestUntilCurrentNamesWhyItEnded` and `TestRemovedEntryLeavesTheOtherEntries`.
