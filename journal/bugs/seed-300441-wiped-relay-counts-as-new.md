# A wiped relay counts as new if its only peer has an old backup (open)

**Found by** the simulator, in seed 300441 of commit 2e7b198: `relay1 serves without what its old disk showed and relay0 holds`. It has not been shown on real processes.

**Cause.** relay1 is wiped, and relay0 is out of reach. Its only peer is a tablet that has been restored from a backup without a mark of relay1.
The tablet's `Hello` therefore has no mark, `listRequired` requires no relay, and relay1 serves the tablet's 44 blocks. No write is lost.
The guarantees say that such a disk counts as a new device, and the README lists it among the wrong answers of wiped devices.
`checkPreviousHistory` is stricter: it assumes that some peer of a registered device remembers it, even after a restore. The check is unchanged.

**Failed attempt.** A device without a mark required every known relay as long as it had met no ready peer. The seed passed, but
`TestPeerThatBecomesReadyDoesNotReplaceAFinalAnswer` failed, and a new device would wait for an absent relay, against the guarantees.
With these peers, a wiped relay and a new one receive the same messages, so no rule can make only the first one wait.

**Test.** `go test ./internal/testkit/sim -run TestSeeds -seeds 300441`, until a change of the protocol renumbers the seeds.
