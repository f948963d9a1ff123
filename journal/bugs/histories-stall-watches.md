# Key histories stalled every watch

**Found by** a model tester of the change feed and reverts.

**Symptom.** While 32 clients read histories, a watch reported 1,000 of 5,000 writes within a minute.

**Cause.** Both read packs in the same two slots. A history holds one for 16 packs, and a watcher queued behind all of them for each event.

**Fix.** Histories have slots of their own.

**Cost.** One more decoded pack, of up to 8 MiB, on a tablet, and two on a relay. A tablet reads one history at a time.

**Tests.** `TestHistoryTakesNoWatchSlot`, `cases/feeds/key_histories_stall_watches.py`.
