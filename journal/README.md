# The journal

Each file records one design decision: the problem, the options with their numbers, what failed, and the choice. A file describes the code at the time of its decision; [docs/](../docs/architecture.md) describes it today.
[bugs/](bugs/) has one report for each bug, with its symptom, cause, fix and tests. The open ones are the [known issues](../docs/known-issues.md).

## Blocks and storage

- [Dots, contexts and holes](format-2.md)
- [What dots cost a catch-up](dot-costs.md)
- [The index's tables](storage-layout.md)
- [Staging whole packs](staging.md)
- [Carrier blocks](carrier-blocks.md)
- [The migration to store format 4](migration.md)
- [Waiting for the writes of the first release](format-1-ancestors.md)
- [The faults of forks, format 1, earlier builds and purges](merge-census.md)
- [Versions that only a name can decide](undecided-versions.md)
- [Collected purges after a clone](collected-purges.md)
- [Failures of fresh simulator seeds](simulator-failures.md), and [of 10,000 more](fresh-seeds.md)
- [A full tablet, and the blocks of a retired log](full-tablet-and-retired-blocks.md)
- [Reading a base, and copying values late](value-cache.md)
- [Scans that skip dead keys](skip-ranges.md)
- [Local calls](local-calls.md)
- [A memory budget for readers](read-budget.md)

## Sync

- [A revision and capabilities instead of bridges](protocol-revisions.md)
- [Finding and scheduling what a peer lacks](sync-protocol.md)
- [One rule for gaps and senders](gaps.md)
- [One rule for leaving a slow sender](sender-choice.md)
- [Where the time goes in the whole fleet](where-the-time-goes.md)
- [A third of the fleet returns](return-of-a-third.md)
- [Shared backlog packs](shared-backlog-packs.md)
- [One tablet's return, after five minutes and after an hour](short-absences.md)
- [The CPU time of a returning tablet](tablet-cpu.md)
- [A tablet's failover on flaky links](failover-on-flaky-links.md)
- [Catch-up speed](catch-up-speed.md)
- [A tablet's catch-up by layers](layer-catch-up.md)
- [Work that short connections repeat](short-connections.md)
- [Stalls on ordinary links](link-stalls.md)
- [What a write costs at a depot's rate](low-rates.md)
- [Late branches, and the cost of a live write](live-path.md)
- [What a block costs a tablet and a relay](block-cost.md)
- [Streams that overlap on a tablet](overlapping-streams.md)
- [Bounding the control plane](control-plane.md)
- [A relay under overload](overload.md)
- [The structure of the sync code](structure.md)

## Encoding

- [Edits on the wire](delta-encoding.md)
- [One coder for edits](edit-coder.md)
- [A static model for values](value-model.md)
- [Building layers](layer-builder.md)
- [Stored segments](stored-segments.md)
- [Fewer bytes in a state transfer](state-encoding.md)

## Snapshots and pruning

- [Snapshots as a difference from a pinned view](snapshots.md)
- [Watches across holes](watches-across-holes.md)
- [Installing layers without decoding them](layer-installation.md)
- [The state merge](state-merge.md)
- [Exact state merges](exact-merges.md)
- [State merges by name, and their verification](merge-by-name.md)
- [Filling holes](filled-holes.md)
- [Purges](purges.md)
- [Purges need a relay's signature](purge-signatures.md)
- [Retention by age, erasure, and the disk forecast](erasure.md)

## Damage and recovery

- [Control files](control-files.md)
- [Damaged and full disks](damage.md)
- [One recovery path](retirement.md)
- [The last lost writes of the storage](storage-faults.md)
- [Disks that never fill for good](disk-space.md)
- [The only copy of a write](second-copies.md)
- [Which of my writes has nobody else?](outbox.md)
- [A journal of a device's own blocks](own-blocks.md)
- [A block that nobody has](lost-blocks.md)
- [When may a replaced disk serve?](replaced-disks.md)
- [Contact rows in place of the upload barrier](contact-rows.md)
- [Backward reads that the contact rows had left](row-faults.md)
- [Detecting a rollback without a peer](rollback-detection.md)

## The network

- [Membership: which connections exist](membership.md)
- [A spanning tree between relays, not a mesh](dissemination.md)
- [A tree that no stalled tablet or slow relay can disturb](tree-stability.md)
- [Failover from a slow root](failover.md)
- [What failed only at 1,000 nodes](fleet-tuning.md)
- [Liveness: slow links, idle links and dead connections](liveness.md)
- [Real links](real-links.md)
- [One transfer for content-addressed files](file-transfer.md)
- [Attachments](attachments.md)
- [Proxies and load balancers](proxies.md)
- [Four stalls in dialling and discovery](dial-stalls.md)
- [Credentials: handshake size, renewal and revocation](credentials.md)
- [Datasets, statements and leaving](datasets.md)

## Interfaces

- [The HTTP API and the CLI](http-api.md)
- [Tickets for HTTP writes](tickets.md)
- [Documents](documents.md)
- [Documents with a dot per leaf](document-dots.md)
- [Declared indexes and live queries](indexes.md)
- [Importing files: check first, then save](file-imports.md)
- [Naming a write on a replica without history](positions.md)
- [The change feed, key history and revert](change-feed.md)
- [What a revert knows about times and purges](revert-facts.md)
- [The fleet view](fleet-view.md)
- [A status that is true](true-status.md)

## Testing and measuring

- [A deterministic simulator](simulator.md)
- [An oracle that is told of no fork](simulator-oracle.md)
- [Running the regression tests in CI, in less time](ci-time.md)
- [Checking the promises from outside](checker.md)
- [API tokens, and the lookup of a record](tokens-and-lookup.md)
- [Forwarding between datasets, and the feed of all datasets](forward-and-feed.md)
- [An independent test of datasets](testing-datasets.md)
- [Auditing the promises](audit.md)
- [The faster system at its limits, under faults](limits-under-faults.md)
- [The review of the tests that had become weaker](weakened-tests.md)
- [Faults found by use and by reading](review.md)
- [Changes to checkers and fault tests](test-changes.md), and those for [attachments](test-changes-attachments.md), [backups](test-changes-backups.md), [counts](test-changes-counts.md), [documents](test-changes-documents.md), [feeds](test-changes-feeds.md), [erasure](test-changes-erasure.md), [imports](test-changes-imports.md), [the check before a wipe](test-changes-wipe-check.md),
  [clones and purges](test-changes-clones-and-purges.md), [purges in the simulator](test-changes-simulator-purges.md), [the stamps of imports](test-changes-import-stamps.md), [uploads and shared packs](test-changes-state-uploads-and-shared-packs.md), [waits](test-changes-waits-and-repeated-deletes.md), [set-ups](test-changes-set-up-races.md),
  [inventories](test-changes-backups-and-inventories.md), [credentials](test-changes-credentials-and-lists.md), [layers](test-changes-layers.md), [repeated rows](test-changes-repeated-rows.md), [reused packs](test-changes-shared-packs.md) and [corrections of the simulator](test-changes-simulator-corrections.md)
- [The limits in the documents](documented-limits.md)
- [How catch-up is benchmarked](benchmark-method.md)
- [The baseline](baseline.md)
- [The first release's figures](first-release-figures.md)
- [Figures of earlier builds, side by side](earlier-figures.md)
