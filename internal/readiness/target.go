package readiness

import "github.com/norvane/dagkv/internal/block"

// Progress says how much of a target this replica has merged.
type Progress uint8

// The stages of a target.
const (
	ProgressUnanswered Progress = iota
	ProgressFetching
	// ProgressAmbiguous means that a hole may hide one of the heads, so that no lookup can find it. Later heads of the device replace them.
	ProgressAmbiguous
	// ProgressUnreachable means that the device itself can send the rest neither as blocks nor as state.
	ProgressUnreachable
	ProgressReached
)

// MaxQuestionSubjects limits Question.SubjectIDs.
const MaxQuestionSubjects = 16

// Question asks the device Name for heads.
type Question struct {
	Name string
	// Tag identifies the target in this run. The answer repeats it.
	Tag uint64
	// SubjectIDs, unless it is empty, asks for the heads that the incarnation HolderID has saved after its sessions with them.
	SubjectIDs []uint64
	HolderID   uint64
	// AnsweredRunID and AnsweredState describe the answer that the asker has. The device repeats it only after a change.
	AnsweredRunID uint64
	AnsweredState State
	// AmbiguousDigest, if set, is the Answer.Digest of a target with ProgressAmbiguous.
	AmbiguousDigest block.ID
}

// FindSavedHeads returns the heads with which the owner of record answers q, or nil for its current heads.
// Saved heads cover only the sessions of their own incarnation.
func (q *Question) FindSavedHeads(record *Record) []block.Ref {
	if len(q.SubjectIDs) == 0 || q.AmbiguousDigest != (block.ID{}) || q.HolderID != record.IncarnationID {
		return nil
	}
	return record.SavedHeads.FindHeads(q.SubjectIDs...)
}

// Answer describes the device that has answered a Question.
type Answer struct {
	Name                      string
	IsRelay                   bool
	Tag, RunID, IncarnationID uint64
	State                     State
	// IsRestoringWrites says that the device has writes in its journal or in a retired store that its heads do not cover yet.
	IsRestoringWrites bool
	// Digest covers the device's current heads.
	Digest block.ID
}

// target is the history that a device has named. It is frozen, so that live writes cannot outrun it.
type target struct {
	Answer
	progress Progress
	// unmerged loses its first element when that is merged.
	unmerged []block.Ref
}

// HeadChecker returns the end of heads that is not known to be merged, and the progress of a target of the device name with those heads.
type HeadChecker func(name string, heads []block.Ref) (unmerged []block.Ref, progress Progress)

func (t *target) updateProgress(check HeadChecker) {
	if t.progress != ProgressUnanswered && t.progress != ProgressReached {
		t.unmerged, t.progress = check(t.Name, t.unmerged)
	}
}

// isReplacedBy reports whether answer names a better target. Live writes alone never make it so. A new run may have another disk.
func (t *target) isReplacedBy(answer Answer) bool {
	return t.progress == ProgressUnanswered || t.progress == ProgressAmbiguous || answer.RunID != t.RunID || answer.State != t.State
}

func (t *target) recordAnswer(answer Answer, heads []block.Ref) {
	if t.isReplacedBy(answer) {
		t.Answer, t.progress, t.unmerged = answer, ProgressFetching, heads
	}
}

func (t *target) makeQuestion() Question {
	question := Question{Name: t.Name, Tag: t.Tag, AnsweredRunID: t.RunID, AnsweredState: t.State}
	if t.progress == ProgressAmbiguous {
		question.AmbiguousDigest = t.Digest
	}
	return question
}

// tagSource numbers the targets of a run.
type tagSource struct{ lastTag uint64 }

func (s *tagSource) makeTarget(name string, isRelay bool) target {
	s.lastTag++
	return target{Answer: Answer{Name: name, IsRelay: isRelay, Tag: s.lastTag}}
}
