// Package defect names deliberate bugs, which show that the checks of the simulator and of the fleet tests can fail.
//
// Each has an injection point, a call of IsEnabled. Without the build tag "defects" that
// call is the constant false, so the compiler removes the defect from the product.
package defect

// Name identifies a defect.
type Name string

// Each comment describes the wrong behaviour.
const (
	NoFsync              Name = "no-fsync"               // A commit is published without an fsync.
	MergeAboveGap        Name = "merge-above-gap"        // An absent parent counts as merged.
	NoDuplicateCheck     Name = "no-duplicate-check"     // A merged block is merged again.
	DropPacksDuringGap   Name = "drop-packs-during-gap"  // Unrelated packs are dropped while a block is missing.
	SupersedeWinnerOnly  Name = "supersede-winner-only"  // A write leaves the losing versions of its key live.
	TrustClock           Name = "trust-clock"            // A write's time may precede that of the versions that it supersedes.
	LinkOneHead          Name = "link-one-head"          // A write links only the newest head.
	UnlistedMissingBlock Name = "unlisted-missing-block" // A restart forgets the missing blocks.
	NoPayloadChecksum    Name = "no-payload-checksum"    // The payload of a log record is not verified.
	NoCheckpoint         Name = "no-checkpoint"          // The memtable has no entry limit.
	UnboundedPackCache   Name = "unbounded-pack-cache"   // The store's cache has no size limit.

	RefetchAfterCut    Name = "refetch-after-cut"    // A fetch resumes 20 blocks before the last merged one.
	NoProbeBackoff     Name = "no-probe-backoff"     // A missing block is asked for again in each tick.
	RestartLargeBlock  Name = "restart-large-block"  // A partly received block is sent from its first byte.
	NoGapRetry         Name = "no-gap-retry"         // Peers are not asked for missing blocks.
	ConfirmBeforeMerge Name = "confirm-before-merge" // A peer's write is confirmed before it is merged.
	UnfragmentedPack   Name = "unfragmented-pack"    // A pack is sent as one frame.
	CommitUnderMutex   Name = "commit-under-mutex"   // The device table is saved under the replica's mutex.
	UnboundedLivePacks Name = "unbounded-live-packs" // The cache of live packs evicts nothing.
	UnboundedWindow    Name = "unbounded-window"     // The sender ignores the bytes in flight.
	LeakedSendTimes    Name = "leaked-send-times"    // Flow control keeps the records of acknowledged sends.

	ServeWithoutContact Name = "serve-without-contact" // An empty or restored disk is ready before it has caught up.
	ServeAfterOnePeer   Name = "serve-after-one-peer"  // It is ready after it has caught up with any one peer.
	NoBarrier           Name = "no-barrier"            // A relay names its heads without asking the other relays.
	JoinRecoveringPeer  Name = "join-recovering-peer"  // A new device serves with the history of a peer that is still recovering.
	RecoverAfterRestart Name = "recover-after-restart" // Every restart starts a recovery.
	NoRollbackCheck     Name = "no-rollback-check"     // A mark that is ahead of the disk starts no recovery.
	BarrierTimeout      Name = "barrier-timeout"       // The wait for an absent relay ends after 5 minutes.
	CurrentWhileBehind  Name = "current-while-behind"  // Every backlog counts as in flight.

	PruneUnreplicated      Name = "prune-unreplicated"       // A node prunes writes that no peer has.
	NoPruningWhileStaged   Name = "no-pruning-while-staged"  // A staged block stops pruning.
	NoStateFromTablets     Name = "no-state-from-tablets"    // Only a relay serves its state.
	NoGapCrossing          Name = "no-gap-crossing"          // A node waits for ever for a block that its peer cannot read.
	DiscardDownload        Name = "discard-download"         // A restart removes a snapshot download.
	KeepSupersededVersions Name = "keep-superseded-versions" // A state merge removes no local version.
	DropConcurrentVersions Name = "drop-concurrent-versions" // A state merge removes the local versions that the sender has not seen.
	UnprovenBase           Name = "unproven-base"            // A pruned prefix that splits a state merge serves as a base, and nothing checks it.
	ForgetPrunedBlocks     Name = "forget-pruned-blocks"     // A pruned block counts as not merged.
	NoNames                Name = "no-names"                 // A block merge keeps no name of a superseded version.
	AbsenceDeletes         Name = "absence-deletes"          // A state merge removes each version that the other side counts and lacks.
	NoFloor                Name = "no-floor"                 // Names are forgotten without a floor.
	NoRangeDigests         Name = "no-range-digests"         // A state merge is not verified before its installation.
	NoStateDigest          Name = "no-state-digest"          // No verification runs in the background.
	ScanIgnoresNames       Name = "scan-ignores-names"       // A version that merges after its name stays live.
	NoHoleFilling          Name = "no-hole-filling"          // A relay that keeps all history leaves its holes empty.
	SpreadWrongClock       Name = "spread-wrong-clock"       // One key's future time becomes that of its whole batch.
	NoReissue              Name = "no-reissue"               // The writes above a destroyed one are dropped.
	BlindCarrier           Name = "blind-carrier"            // A carrier adds its versions even if they are superseded.
	NoLossReport           Name = "no-loss-report"           // A destroyed write is not reported.
	NoMarkers              Name = "no-markers"               // A state merge stores no marker of a purge.
	PurgeWinner            Name = "purge-winner"             // A key is purged if only its winner is a tombstone.
	ReuseWriter            Name = "reuse-writer"             // Each process of a node draws the same writer.

	NoWait        Name = "no-wait"        // ?after= and ?wait=relay return at once.
	RacyCondition Name = "racy-condition" // If-Match is tested only before the commit lock is taken.
)
