# A node that started on a full disk stayed invisible to `--data`

**Found by** a model tester of the operator's tools. Writes resumed once there was space, but `status` and `backup` said that no node was running.

**Cause.** `dagkv serve` wrote `api.json` once, and only logged a failure.

**Fix.** `publishEndpoint` repeats a failed write every second. It costs nothing after a successful write.

**Tests.** `TestFailedEndpointWriteIsRepeated` and the case `start_on_full_disk_hides_node_from_cli`.
