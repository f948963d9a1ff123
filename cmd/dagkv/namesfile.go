package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"

	"github.com/norvane/dagkv/internal/httpapi/protocol"
	"github.com/norvane/dagkv/internal/identity"
)

var (
	// commentPattern needs a space on both sides of a "#" that follows a name, since "van #3" is a name.
	commentPattern = regexp.MustCompile(`^#.*|\s#(\s.*)?$`)
	// tableRulePattern matches the line under a table's header, as PowerShell, psql, MySQL and Markdown print it.
	tableRulePattern = regexp.MustCompile(`^[-=+|: ]*[-=]{2}[-=+|: ]*$`)
	// headerPattern matches the usual titles of a column of device names.
	headerPattern = regexp.MustCompile(`^(?i)((device|host|computer|tablet|relay)[ _-]?)?names?$|^(?i)(device|tablet|relay)s$|^(?i)device$`)
)

// namesFileRefusals match lines that are probably not a name. A name is permanent, so none is guessed.
var namesFileRefusals = []struct {
	pattern *regexp.Regexp
	cause   string
}{
	{tableRulePattern, "looks like the rule under a table's header; remove the header and the rule"},
	{regexp.MustCompile(`[,;"]`), "looks like a CSV row or JSON; expected one name per line"},
	{regexp.MustCompile(`[\t|]|\s\s`), "looks like a row of a table; expected one name per line"},
	{regexp.MustCompile(`^([-*•]|\d+[.)])\s`), "starts with a list marker; remove the marker"},
	{regexp.MustCompile(`^'.*'$|^[“‘].*[”’]$`), "is quoted; remove the quotes"},
	{regexp.MustCompile(`\s#\D|(^|\s)(//|--)|:$|^\(\d+ rows?\)$`), `looks like a comment or a title; start a comment with "# "`},
}

func readNamesFile(ctx context.Context, path string) (names []string, err error) {
	err = readInput(ctx, path, func(input io.Reader, _ int64) error {
		if names, err = parseNames(input); err != nil {
			return fmt.Errorf("%s, %w", path, err)
		}
		return nil
	})
	return names, err
}

func parseNames(input io.Reader) (names []string, err error) {
	scanner := bufio.NewScanner(protocol.DecodeText(input))
	scanner.Split(protocol.NewLineSplitter())
	line := 1
	for ; scanner.Scan(); line++ {
		// Concatenated files have a byte order mark at the start of each part.
		text := strings.TrimSpace(strings.TrimPrefix(scanner.Text(), "\ufeff"))
		name := strings.TrimSpace(commentPattern.ReplaceAllString(text, ""))
		if name == "" {
			continue
		}
		if err := checkListedName(name, len(names) == 0); err != nil {
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		names = append(names, name)
	}
	if errors.Is(scanner.Err(), bufio.ErrTooLong) {
		return nil, fmt.Errorf("line %d: it exceeds %d bytes; expected one name per line", line, bufio.MaxScanTokenSize)
	}
	if scanner.Err() != nil {
		return nil, fmt.Errorf("line %d: %w", line, scanner.Err())
	}
	return names, nil
}

func checkListedName(name string, isFirst bool) error {
	const format = "%.80q %s, or pass it with --name if it is a name"
	if isFirst && headerPattern.MatchString(name) {
		return fmt.Errorf(format, name, "looks like a column header; remove it")
	}
	for _, refusal := range namesFileRefusals {
		if refusal.pattern.MatchString(name) {
			return fmt.Errorf(format, name, refusal.cause)
		}
	}
	return identity.ValidateName(name)
}
