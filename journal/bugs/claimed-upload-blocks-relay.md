# The claims of a slow tablet block another relay's stream

**Found by** a model tester of the scheduler, with `cases/transfers/slow_claimed_upload_blocks_relay.py`.

**How it showed.** A tablet forwarded 1,000 blocks to the root at 20 kB/s, and a second one forwarded them quickly to another relay. An unrelated write had not passed between the relays after 90 s.

**Cause.** A claim held for as long as its fetch made progress. The other relay's claim of the same blocks was refused every 100 ms, and its later writes were behind them.

**Fix.** Against another relay, the claims of an upload hold for 0.5 s, or 2 s from 1 MiB/s on.

**Cost.** The [duplicates of two slow tablets](slow-upload-delays-relays.md) can occur with claimed uploads too.

**Test.** `TestSlowUploadDelaysNoWriteBetweenRelays`.
