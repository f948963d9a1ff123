# A lost layer file was repaired at 1,000 keys a second

**Found by** a model tester of the core.

**Symptom.** After 60 s on loopback, half of 120,000 orders were still unreadable.

**Cause.** The search for damaged values reported no further work once it had found 1,024, so their request waited for the next second of maintenance.

**Fix.** The search reports further work, and the request follows at once.

**Other places.** The repair still takes one round trip for about 1,000 values, and stores them in the index. It does not fetch the file again.

**Cost.** None.

**Tests.** `cases/damage/lost_layer_file_is_repaired_slowly.py`.
