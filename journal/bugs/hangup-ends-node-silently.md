# A paused node ended without a log line

**Found by** two model testers of the fleet. The first saw it twice and had no exit status; 1,564 further pauses did not repeat it. The second recorded every exit status, and reproduced the symptom.

**Cause.** If the process that started a node exits while the node is paused, the kernel sends SIGHUP to the orphaned process group. Only SIGINT and SIGTERM were handled. That the first two sightings had this cause is inferred.

**Fix.** SIGHUP starts the same clean shutdown in every command, unless it was ignored at the start, as under `nohup`.

**Cost.** None.

**Test.** `cases/interfaces/paused_node_ends_silently_on_hangup.py`.
