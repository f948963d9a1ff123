# A status that is true

Five scripts that used the product as an operator would showed a status that looked healthy and was not. Each had its own cause.

| Symptom | Cause | Decision |
|---|---|---|
| Tablets that had lost their relay were `current`. | Any peer counted. | The code `no_relay`, from the root of the tree, and `unconfirmed_blocks`. |
| A returning tablet was `current` while it lacked 2,200 blocks. | On a slow downlink, the next announcement waited behind a window of packs. | A sender announces before the packs of a backlog, and before it confirms a large upload. |
| `progress` was 0.02 at 75% of a join. | It counted blocks, and 100 imported ones had nearly all bytes. | The announcement has the mean size of the remaining blocks. It is now 0.71, with 6.1 s left of a true 5 s. |
| A path that dropped large packets stayed at `info` for ever. | Each reconnect restarted every age. | A timer of connected time without progress outlasts connections, and gives a warning after 45 s. |
| A revoked tablet advised a wipe of its only copy. | The action was constant. | It depends on the unconfirmed writes. |

**Several returning tablets.** With four tablets of 1,000 offline writes each and 30 kB/s, a tablet's `lag_blocks` read 745, 233 and 0 while it lacked 4,745, 4,233 and 3,465 blocks,
and `progress` fell back to 0 once. From the second announcement on, the lag is now exact. The first one cannot know of uploads that the relay has not received.
The estimate of the time left treats a sudden increase as further work at the same rate. It used to start again, or to divide by a net decrease near 0.

**What failed.** I first announced the remaining bytes. Announcements are seconds apart on such a link, so the progress stood still between them. The mean size times the lag moves with each merged block.

Announcing first was not enough. One run on a busy machine still had a tablet `current` with a lag of 279 while it lacked 517 blocks: the last 238 were announced behind the packs in the link's buffer.
So a tablet that has fallen over 500 blocks behind an announcement is not current until it has merged that one, by when the next has arrived.

I also let `--until-current` wait under `no_relay` at first. That broke the documented handover between tablets at a site without a relay, so it keeps its contract: a connected peer has everything.

**Rejected.** Adding the uploads that a relay expects to each tablet's time left: one slow uploader would then inflate everybody's estimate.
Counting operations in the store for the page's "unsent changes": the page reads at most 2,000 packs on demand instead, and the status still reads nothing from disk.

**`info` ends by itself.** So `sync_off` and `upload_only` became warnings, since only a call ends them.

**A tablet behind a gateway** gets no counts from a relay. It asks through the tree, as `?wait=relay` does, and keeps the answer in memory, so it asks again after a restart.
