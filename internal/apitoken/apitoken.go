// Package apitoken keeps a node's API tokens in a control file. It stores only the digests of their secrets.
package apitoken

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/go-json-experiment/json"

	"github.com/norvane/dagkv/internal/control"
)

const (
	// RecordName is the name of the control file.
	RecordName = "tokens"
	// MaxCount bounds the tokens of one node, and so the size of each save.
	MaxCount = 1024
)

// Errors that errors.Is tells apart.
var (
	ErrExists  = errors.New("a token has that name")
	ErrUnknown = errors.New("no such token")
	ErrTooMany = fmt.Errorf("a node has at most %d tokens", MaxCount)
	ErrClosed  = errors.New("the token store is closed")
)

// Access is what a token permits. Each level includes the lower ones.
type Access string

// The levels, from the lowest.
const (
	AccessMetrics Access = "metrics"
	AccessRead    Access = "read"
	AccessWrite   Access = "write"
	AccessAdmin   Access = "admin"
)

var levels = []Access{AccessMetrics, AccessRead, AccessWrite, AccessAdmin}

// IsValid reports whether a is one of the levels.
func (a Access) IsValid() bool { return slices.Contains(levels, a) }

// Includes is false if either level is not valid.
func (a Access) Includes(required Access) bool {
	return required.IsValid() && slices.Index(levels, a) >= slices.Index(levels, required)
}

// Token describes a token without its secret.
type Token struct {
	Name   string `json:"name"`
	Access Access `json:"access"`
	// Datasets limits the token to those datasets. If it is empty, the token covers all datasets and the node itself.
	Datasets []string `json:"datasets"`
	// Time is that of its creation.
	Time time.Time `json:"time"`
}

// Covers reports whether the token is valid for dataset.
func (t Token) Covers(dataset string) bool {
	return len(t.Datasets) == 0 || slices.Contains(t.Datasets, dataset)
}

// DeriveViewSecret returns the secret of the link to the status page. It is safe in a URL, and secret cannot be computed from it.
func DeriveViewSecret(secret string) string {
	mac := hmac.New(sha256.New, []byte(secret))
	mac.Write([]byte("dagkv status page"))
	return base64.RawURLEncoding.EncodeToString(mac.Sum(nil)[:16])
}

// Digest is the SHA-256 of a secret. A secret has 130 random bits, so it needs neither a salt nor a slow hash.
type Digest [sha256.Size]byte

// ComputeDigest returns the digest of secret. The time of a comparison of digests reveals nothing about a secret.
func ComputeDigest(secret string) Digest { return sha256.Sum256([]byte(secret)) }

// Authorization is what the bearer of a secret may do.
type Authorization struct {
	Token
	// IsView says that the secret was that of DeriveViewSecret, which opens only the status page.
	IsView bool
	// Validity is canceled before Revoke returns.
	Validity context.Context
}

type entry struct {
	Token      Token  `json:"token"`
	Digest     Digest `json:"digest"`
	ViewDigest Digest `json:"view_digest"`

	validity context.Context
	revoke   context.CancelFunc
}

// Store is safe for concurrent use. It reads its file at the first call, so a read error fails that call and not the node's start.
// If every copy of the record is damaged, it is empty.
type Store struct {
	fileSystem vfs.FS
	directory  string

	// mutex is held during a save, which Authenticate does not await.
	mutex    sync.Mutex
	file     *control.File
	isClosed bool
	// entries is sorted by name, and replaced as a whole. It keeps a revoked entry until a save has omitted it.
	entries atomic.Pointer[[]*entry]
}

// NewStore returns the store of the control directory. The caller holds the lock of its data directory until Close.
func NewStore(fileSystem vfs.FS, directory string) *Store {
	return &Store{fileSystem: fileSystem, directory: directory}
}

// Close waits for a save in progress, and refuses later ones.
func (s *Store) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
}

// loadEntries requires the mutex.
func (s *Store) loadEntries() ([]*entry, error) {
	if s.isClosed {
		return nil, ErrClosed
	}
	if entries := s.entries.Load(); entries != nil {
		return *entries, nil
	}
	file, err := control.Open(s.fileSystem, s.directory, RecordName, 0)
	if err != nil {
		return nil, err
	}
	var entries []*entry
	if content := file.Get(); len(content) > 0 {
		if err := json.Unmarshal(content, &entries); err != nil {
			return nil, fmt.Errorf("decode the control file %q: %w", RecordName, err)
		}
	}
	for _, loaded := range entries {
		loaded.validity, loaded.revoke = context.WithCancel(context.Background())
	}
	s.file = file
	s.entries.Store(&entries)
	return entries, nil
}

func (s *Store) getEntries() ([]*entry, error) {
	if entries := s.entries.Load(); entries != nil {
		return *entries, nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.loadEntries()
}

// saveEntries omits the revoked entries. It requires the mutex.
func (s *Store) saveEntries(entries []*entry) error {
	entries = slices.DeleteFunc(slices.Clone(entries), func(candidate *entry) bool { return candidate.validity.Err() != nil })
	content, err := json.Marshal(entries)
	if err == nil {
		err = s.file.Save(content)
	}
	if err == nil {
		s.entries.Store(&entries)
	}
	return err
}

func findEntry(entries []*entry, name string) (index int, isFound bool) {
	return slices.BinarySearchFunc(entries, name, func(candidate *entry, name string) int { return strings.Compare(candidate.Token.Name, name) })
}

// Create durably adds token, and returns its secret.
func (s *Store) Create(token Token) (secret string, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entries, err := s.loadEntries()
	if err != nil {
		return "", err
	}
	index, isFound := findEntry(entries, token.Name)
	if isFound {
		return "", ErrExists
	} else if len(entries) >= MaxCount {
		return "", ErrTooMany
	}
	secret = rand.Text()
	added := &entry{Token: token, Digest: ComputeDigest(secret), ViewDigest: ComputeDigest(DeriveViewSecret(secret))}
	added.validity, added.revoke = context.WithCancel(context.Background())
	if err := s.saveEntries(slices.Insert(slices.Clone(entries), index, added)); err != nil {
		return "", err
	}
	return secret, nil
}

// Revoke durably removes a token, which needs no free space. After a failed save the token is refused until the next start, and the call can be repeated.
func (s *Store) Revoke(name string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entries, err := s.loadEntries()
	if err != nil {
		return err
	}
	index, isFound := findEntry(entries, name)
	if !isFound {
		return ErrUnknown
	}
	entries[index].revoke()
	return s.saveEntries(entries)
}

// List returns the tokens by name. It includes one whose revocation is not saved.
func (s *Store) List() ([]Token, error) {
	entries, err := s.getEntries()
	tokens := make([]Token, len(entries))
	for i, listed := range entries {
		tokens[i] = listed.copyToken()
	}
	return tokens, err
}

func (e *entry) copyToken() Token {
	token := e.Token
	token.Datasets = slices.Clone(token.Datasets)
	return token
}

// Authenticate returns ErrUnknown for a secret that is incorrect or revoked.
func (s *Store) Authenticate(secret string) (Authorization, error) {
	entries, err := s.getEntries()
	if err != nil {
		return Authorization{}, err
	}
	digest := ComputeDigest(secret)
	for _, candidate := range entries {
		if (digest == candidate.Digest || digest == candidate.ViewDigest) && candidate.validity.Err() == nil {
			return Authorization{Token: candidate.copyToken(), IsView: digest == candidate.ViewDigest, Validity: candidate.validity}, nil
		}
	}
	return Authorization{}, ErrUnknown
}
