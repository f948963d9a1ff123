package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/client"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

// indexFlags are the flags of dagkv scan --index.
type indexFlags struct {
	name   string
	query  protocol.IndexQuery
	isLive bool
}

func addIndexFlags(command *cobra.Command) *indexFlags {
	flags, set := new(indexFlags), command.Flags()
	set.StringVar(&flags.name, "index", "", "list documents in the order of the index with this `name`; --start-after is then a JSON array of members and a key")
	set.StringArrayVar(&flags.query.Equal, "equal", nil, "fix the index's next member to this `JSON` value; repeat it")
	set.StringVar(&flags.query.From, "from", "", "least `JSON` value of the member after those of --equal")
	set.StringVar(&flags.query.To, "to", "", "greatest `JSON` value of the member after those of --equal")
	set.BoolVar(&flags.isLive, "watch", false, "with --index, then print each document that enters, changes in or leaves the result")
	for _, name := range []string{"prefix", "end", "reverse", "raw"} {
		command.MarkFlagsMutuallyExclusive("index", name)
	}
	return flags
}

func (f *indexFlags) isUsed() bool {
	return f.name != "" || len(f.query.Equal) > 0 || f.query.From != "" || f.query.To != "" || f.isLive
}

func (f *indexFlags) printResult(ctx context.Context, session *session, selection dagkv.ScanOptions, options []client.Option) error {
	if f.name == "" || selection.Prefix != "" {
		return errors.New("--equal, --from, --to and --watch need --index, which takes no prefix")
	}
	f.query.StartAfter, f.query.Limit = selection.StartAfter, selection.Limit
	query, err := f.query.Parse()
	if err != nil {
		return err
	}
	if !f.isLive {
		return session.output.printDocuments(session.ScanIndex(ctx, f.name, query, options...))
	}
	for event, err := range session.WatchIndex(ctx, f.name, query, options...) {
		if err == nil {
			err = session.output.printIndexEvent(event)
		}
		if err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}

func (p *printer) printIndexEvent(event dagkv.IndexEvent) error {
	switch {
	case event.Current:
		return p.Flush()
	case p.asJSON:
		return p.printJSONLine(append(protocol.StreamIndexEvent(nil, event, protocol.KeepBuffer), '\n'))
	}
	return p.printRecord(dagkv.Record{Key: event.Key, Value: event.Value, Deleted: event.Removed})
}
