package main

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/client"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

const watchRetryInterval = 500 * time.Millisecond

func newWatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "watch [PREFIX]",
		Short: "Print changes as they happen",
		Long:  "Print the current value of each key that changes, until interrupted. The watch\nresumes by itself after a restart of the node. --json prints the cursors.",
		Args:  acceptArgumentOrFlag("prefix"),
	}
	watcher := &watcher{}
	command.Flags().StringVar(&watcher.selection.Prefix, "prefix", "", "watch the keys that start with this `prefix`")
	command.Flags().StringVar(&watcher.selection.Cursor, "cursor", "", "resume after the event with this `cursor`")
	command.Flags().IntVar(&watcher.limit, "limit", 0, "exit after this `count` of events; 0 is unlimited")
	command.Flags().BoolVar(&watcher.selection.Conflicts, "conflicts", false, "also print an unchanged value when an edit loses to it")
	buildOptions, isRaw := addReadFlags(command), addRawFlag(command)
	return newClientCommand(command, func(ctx context.Context, session *session) error {
		watcher.session, watcher.selection.Raw = session, *isRaw
		watcher.selection.Prefix = getArgument(session.arguments, 0, watcher.selection.Prefix)
		if err := watcher.run(ctx, buildOptions()); ctx.Err() == nil {
			return err
		}
		return nil
	})
}

type watcher struct {
	session *session
	// selection.Cursor follows the last printed event, or later progress.
	selection         dagkv.WatchOptions
	limit, eventCount int
}

func (w *watcher) run(ctx context.Context, options []client.Option) error {
	w.selection.OnStart = func(cursor string) { w.selection.Cursor = cursor }
	w.selection.OnProgress = w.selection.OnStart
	events, err := w.session.Watch(ctx, w.selection, options...)
	for err == nil {
		var streamError error
		if streamError, err = w.printEvents(events); streamError == nil {
			break
		}
		if ctx.Err() != nil {
			return streamError
		}
		printWarning("%s; reconnecting", streamError)
		events, err = w.reconnect(ctx)
	}
	return err
}

// printEvents returns the error of the stream, which can be retried, or that of the output.
func (w *watcher) printEvents(events iter.Seq2[dagkv.Event, error]) (streamError, outputError error) {
	output := w.session.output
	for event, err := range events {
		if err != nil {
			return err, nil
		}
		if output.asJSON {
			err = output.printJSONLine(append(protocol.AppendEvent(nil, event), '\n'))
		} else {
			err = output.printRecord(event.Record)
		}
		if err == nil {
			err = output.Flush()
		}
		w.selection.Cursor = event.Cursor
		if w.eventCount++; err != nil || w.eventCount == w.limit {
			return nil, err
		}
	}
	return nil, nil
}

func (w *watcher) reconnect(ctx context.Context) (iter.Seq2[dagkv.Event, error], error) {
	for {
		select {
		case <-time.After(watchRetryInterval):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		node, err := w.session.newClient()
		if err != nil {
			continue
		}
		events, err := node.Watch(ctx, w.selection)
		node.Close()
		_, isResponse := errors.AsType[*client.Error](err)
		if err == nil || isResponse && !errors.Is(err, dagkv.ErrNotReady) && !errors.Is(err, dagkv.ErrClosed) && !errors.Is(err, dagkv.ErrBusy) {
			return events, err
		}
	}
}
