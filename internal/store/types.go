package store

import (
	"errors"
	"fmt"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/archive"
	"github.com/norvane/dagkv/internal/store/causal"
	"github.com/norvane/dagkv/internal/store/frontier"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/recovery"
	"github.com/norvane/dagkv/internal/store/staging"
	"github.com/norvane/dagkv/internal/store/state"
)

// These types and values of the subpackages are part of the store's interface.
type (
	// Range is a range of log positions.
	Range = mergelog.Range
	// LogPack is a pack with its position in the merge log.
	LogPack = mergelog.Pack
	// DecodeLevel says how much of a pack a reader needs.
	DecodeLevel = mergelog.DecodeLevel
	// DamageError reports log positions that cannot be read.
	DamageError = mergelog.DamageError
	// Entry is one live version of a key.
	Entry = state.Entry
	// Content is what a version wrote.
	Content = state.Content
	// Scanner iterates in key order over the state of one view.
	Scanner = state.Scanner
	// Filter selects the keys of a Scanner.
	Filter = state.Filter
	// Head is a merged block without a merged child.
	Head = frontier.Head
	// Prefix is the start of the merge log.
	Prefix = frontier.Prefix
	// Hole is log positions whose blocks are merged and not stored.
	Hole = frontier.Hole
	// History says which merged blocks the log does not store.
	History = frontier.History
	// ContextEntry counts the merged blocks of one writer.
	ContextEntry = causal.Entry
	// MissingBlock is a parent of a staged block that is not stored.
	MissingBlock = staging.MissingBlock
	// Verification is the result of Verify.
	Verification = recovery.Verification
	// Backup is the files of a store at one commit.
	Backup = archive.Backup
)

// The values of DecodeLevel.
const (
	DecodeLinks         = mergelog.DecodeLinks
	DecodePayload       = mergelog.DecodePayload
	DecodeKeys          = mergelog.DecodeKeys
	DecodeSharedIfLarge = mergelog.DecodeSharedIfLarge
	DecodeValues        = mergelog.DecodeValues
)

// The format of a store's directory, and the entries that its caller needs.
const (
	Format               = layout.Format
	FormatFileName       = layout.FormatFileName
	LockFileName         = layout.LockFileName
	NetworkDirectoryName = layout.NetworkDirectoryName
)

// MakeFormatText returns the content of the format file that this release writes.
func MakeFormatText() []byte { return layout.MakeFormatText() }

// Errors that callers tell apart.
var (
	ErrStorage          = mergelog.ErrStorage
	ErrDamaged          = mergelog.ErrDamaged
	ErrPruned           = mergelog.ErrPruned
	ErrNotEmpty         = archive.ErrNotEmpty
	ErrOutOfDescriptors = recovery.ErrOutOfDescriptors
	// ErrOutcomeUnknown is a failed write that may have been saved.
	ErrOutcomeUnknown = fmt.Errorf("%w: the write may have been saved", ErrStorage)
	// ErrForeignDataset is a block that belongs to another dataset.
	ErrForeignDataset = errors.New("block belongs to another dataset")
	// ErrConditionFailed is a write whose condition does not hold.
	ErrConditionFailed = errors.New("condition failed")
)

// ListDirectoryNames returns the subdirectories whose content a store may change or remove.
func ListDirectoryNames() []string { return layout.ListDirectoryNames() }

// ListHashes returns the hash of each head.
func ListHashes(heads []Head) []block.Hash { return frontier.ListHashes(heads) }

// ListLinks returns the hash and the dot of each head.
func ListLinks(heads []Head) []block.Link { return frontier.ListLinks(heads) }

// ListRefs returns the ID and the dot of each head.
func ListRefs(heads []Head) []block.Ref { return frontier.ListRefs(heads) }

// FindUnreadable returns the log positions of a hole or a damaged pack, if err is the failure to read one.
func FindUnreadable(err error) (Range, bool) { return mergelog.FindUnreadable(err) }

// FindContent returns the content of a version if p wrote it.
func FindContent(p *LogPack, entry Entry) (Content, bool) { return state.FindContent(p, entry) }

// The filters of a Scanner.
const (
	WithValue    = state.WithValue
	WithConflict = state.WithConflict
)
