// Package query keeps the declared indexes of one replica, and answers queries and live queries from them.
//
// An index is derived data that lags behind the store. It only proposes candidates: a query adds the keys that differ between the index
// and its own view, and checks each candidate in that view. Without a usable index it finds the candidates by a scan.
// See journal/indexes.md.
package query

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/norvane/dagkv/internal/block"
)

// Limits of the definitions of one node.
const (
	MaxIndexes = 16
	MaxMembers = 8
)

// formatVersion is part of each directory name, so a change of the encoding rebuilds the indexes.
const formatVersion = 2

var namePattern, invalidEscapePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,63}$`), regexp.MustCompile(`~([^01]|$)`)

// Definition declares an index of the documents under Prefix, in the order of Members and then of keys.
type Definition struct {
	Name, Prefix string
	// Members are JSON Pointers, or names with dots between them.
	Members []string
}

// ValidateDefinitions checks each definition, their count, and that their names differ.
func ValidateDefinitions(definitions []Definition) error {
	if len(definitions) > MaxIndexes {
		return fmt.Errorf("%d indexes are declared, and the limit is %d", len(definitions), MaxIndexes)
	}
	for i, definition := range definitions {
		if err := definition.validate(); err != nil {
			return fmt.Errorf("index %.64q: %w", definition.Name, err)
		}
		if slices.ContainsFunc(definitions[:i], func(other Definition) bool { return other.Name == definition.Name }) {
			return fmt.Errorf("index %q is declared twice", definition.Name)
		}
	}
	return nil
}

func (d Definition) validate() error {
	switch {
	case !namePattern.MatchString(d.Name):
		return fmt.Errorf("the name does not match %s", namePattern)
	case len(d.Prefix) > block.MaxKeyBytes || !utf8.ValidString(d.Prefix):
		return fmt.Errorf("the prefix is not UTF-8 of at most %d bytes", block.MaxKeyBytes)
	case len(d.Members) == 0 || len(d.Members) > MaxMembers:
		return fmt.Errorf("it has %d members, expected 1 to %d", len(d.Members), MaxMembers)
	}
	for _, member := range d.Members {
		if member == "" || member[0] == '/' && invalidEscapePattern.MatchString(member) {
			return fmt.Errorf("member %.64q is not a JSON Pointer such as /status", member)
		}
	}
	return nil
}

// listPaths returns the names that lead to each member.
func (d Definition) listPaths() (paths [][]string) {
	unescaper := strings.NewReplacer("~1", "/", "~0", "~")
	for _, member := range d.Members {
		path := strings.Split(member, ".")
		if pointer, isPointer := strings.CutPrefix(member, "/"); isPointer {
			path = strings.Split(pointer, "/")
			for i := range path {
				path[i] = unescaper.Replace(path[i])
			}
		}
		paths = append(paths, path)
	}
	return paths
}

func (d Definition) getDirectoryName() string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %q %q %q", formatVersion, d.Name, d.Prefix, d.listPaths()))
	return fmt.Sprintf("%x", digest[:12])
}
