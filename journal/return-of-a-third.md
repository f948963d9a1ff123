# A third of the fleet returns

## The question

In `scenarios/audit-1000.yaml`, 300 of 985 tablets return after 200 s with about 15,000 offline writes, while relays are killed and paused.
One run of the fourth release left the other tablets 55 s behind, and its slowest failovers took 28 to 48 s. Does the build with layers do the same, and which changes end it?

One machine cannot answer that: 1,000 nodes at 250 writes/s need about 80 cores, and the delays appear only where 15 relays each get the writes of all the others' tablets at once.
The scenario needs 27 machines with 8 cores for about 8 minutes.
