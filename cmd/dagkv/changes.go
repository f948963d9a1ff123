package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/client"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

func newChangesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "changes [PREFIX]",
		Short: "Print every write since a cursor, as JSON Lines",
		Long:  "Print one JSON line per block, each after its parents, and then a cursor. Every write appears once,\nalso one that lost a conflict. The cursor resumes the feed on any node that has the later history.\nA line with \"merged\": true has a document with its concurrent patches, and replaces an equal version.\nWith --dataset '*' it covers all datasets of the node, and each line names its own.",
		Args:  acceptArgumentOrFlag("prefix"),
	}
	var selection dagkv.ChangeOptions
	command.Flags().StringVar(&selection.Since, "since", "", `resume from this `+"`cursor`"+`, from "now", or from the cursor on standard input with "-" (default from the first block)`)
	command.Flags().StringVar(&selection.Prefix, "prefix", "", "select the keys that start with this `prefix`")
	command.Flags().IntVar(&selection.Limit, "limit", 0, "maximum `count` of blocks; 0 is unlimited")
	command.Flags().BoolVar(&selection.Follow, "follow", false, "keep printing until interrupted, also across a restart of the node")
	command.Flags().BoolVar(&selection.Gaps, "gaps", false, "print the live versions that missing blocks left, instead of failing")
	buildOptions, isRaw := addReadFlags(command), addRawFlag(command)
	return newClientCommand(command, func(ctx context.Context, session *session) error {
		selection.Prefix, selection.Raw = getArgument(session.arguments, 0, selection.Prefix), *isRaw
		if selection.Since == standardStream {
			var err error
			if selection.Since, err = readCursor(ctx); err != nil {
				return err
			}
		}
		selection.WaitTimeout, _ = command.Flags().GetDuration("timeout") // addReadFlags has defined it.
		printer := &changePrinter{session: session, selection: selection, options: buildOptions()}
		if err := printer.run(ctx); ctx.Err() == nil || !selection.Follow {
			return err
		}
		return nil
	})
}

// readCursor reads standard input, since a cursor of thousands of heads exceeds the limit of one argument.
func readCursor(ctx context.Context) (string, error) {
	text, err := readValueFile(ctx, standardStream)
	cursor := string(bytes.TrimSpace(text))
	if err == nil && cursor == "" {
		err = errors.New(`standard input has no cursor for "--since -"`)
	}
	return cursor, err
}

// maxHeldChangeBytes limits the lines that a followed feed holds back until their cursor. Lines beyond it may be printed twice.
const maxHeldChangeBytes = 64 << 20

// changePrinter prints a feed. It resumes a followed one after a lost connection.
type changePrinter struct {
	session *session
	// selection continues after the last printed cursor.
	selection dagkv.ChangeOptions
	options   []client.Option
	// hasStarted says that the node has answered. A failure before that is not retried.
	hasStarted bool
	isAtLimit  bool
	// cursors has the last printed cursor of each dataset, in a feed of all datasets.
	cursors dagkv.DatasetCursors
}

func (p *changePrinter) run(ctx context.Context) error {
	streamError, err := p.printFeed(ctx, p.session.Client)
	if err != nil || streamError == nil || !p.selection.Follow || !p.hasStarted {
		return cmp.Or(err, streamError)
	}
	for isReported := false; err == nil && streamError != nil && !p.isAtLimit; {
		if ctx.Err() != nil || isPermanentFeedError(streamError) {
			return streamError
		}
		if !isReported {
			printWarning("%s; reconnecting", streamError)
		}
		select {
		case <-time.After(watchRetryInterval):
		case <-ctx.Done():
		}
		p.hasStarted = false
		if node, dialError := p.session.newClient(); dialError == nil {
			streamError, err = p.printFeed(ctx, node)
			node.Close()
		}
		isReported = !p.hasStarted
	}
	return err
}

func isPermanentFeedError(err error) bool {
	_, isResponse := errors.AsType[*client.Error](err)
	transientErrors := []error{dagkv.ErrNotReady, dagkv.ErrClosed, dagkv.ErrBusy, dagkv.ErrDamaged, context.DeadlineExceeded}
	return isResponse && !slices.ContainsFunc(transientErrors, func(transient error) bool { return errors.Is(err, transient) })
}

// printFeed returns the error of the stream, which may be retried, or that of the output.
// A followed feed prints lines only with their cursor, since the next connection repeats the others.
func (p *changePrinter) printFeed(ctx context.Context, node *client.Client) (streamError, outputError error) {
	// A cursor covers only the lines of its dataset.
	held := map[string][]byte{}
	var heldBytes, blockCount int
	if p.cursors != nil {
		p.selection.Since = p.cursors.String()
	}
	isInGap := false
	for change, err := range node.Changes(ctx, p.selection, p.options...) {
		if err != nil {
			return err, nil
		}
		lines := append(protocol.StreamChange(held[change.Dataset], change, protocol.KeepBuffer), '\n')
		p.hasStarted, heldBytes, held[change.Dataset] = true, heldBytes+len(lines)-len(held[change.Dataset]), lines
		if change.Cursor == "" && !change.Merged && (!change.Gap || !isInGap) {
			blockCount++
		}
		if isInGap = change.Gap || isInGap && change.Merged; p.selection.Follow && change.Cursor == "" && heldBytes < maxHeldChangeBytes {
			continue
		}
		if err := p.session.output.printJSONLine(lines); err != nil {
			return nil, err
		}
		delete(held, change.Dataset)
		if heldBytes -= len(lines); change.Cursor == "" {
			continue
		}
		if change.Dataset == dagkv.AllDatasets {
			if p.cursors, err = dagkv.ParseDatasetCursors(change.Cursor); err != nil {
				return nil, err
			}
		} else if change.Dataset != "" {
			if p.cursors == nil {
				p.cursors = dagkv.DatasetCursors{}
			}
			p.cursors[change.Dataset] = change.Cursor
		}
		if p.selection.Since = change.Cursor; p.selection.Limit > 0 {
			p.selection.Limit -= blockCount
			p.isAtLimit, blockCount = p.selection.Limit <= 0, 0
		}
		if err := p.session.output.Flush(); err != nil {
			return nil, err
		}
	}
	return nil, nil
}
