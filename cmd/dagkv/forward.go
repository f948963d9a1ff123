package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/client"
)

// forwardReportInterval spaces the lines of progress.
const forwardReportInterval = 10 * time.Second

func newForwardCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "forward --prefix PREFIX --to NAME",
		Short: "Copy a prefix into another dataset, and follow later edits",
		Long: `Copy the keys under a prefix into another dataset, on a relay that holds both, and follow later edits
until interrupted. Each edit keeps its author and time, and a late one merges or conflicts with the edits
of the destination. The source does not change. After any interruption, run the command again.`,
		Args: requireArguments(0, 0),
	}
	var options dagkv.ForwardOptions
	command.Flags().StringVar(&options.Prefix, "prefix", "", "copy the keys that start with this `prefix`")
	command.Flags().StringVar(&options.Key, "key", "", "copy this `key` and those that start with it and a slash, instead of a prefix")
	command.Flags().StringVar(&options.To, "to", "", "`name` of the destination dataset")
	command.Flags().BoolVar(&options.Follow, "follow", true, "go on with later edits, also across a restart of the node")
	copiesAll := command.Flags().Bool("all", false, "copy all keys, instead of a prefix")
	requireFlags(command, "to")
	return newClientCommand(command, func(ctx context.Context, session *session) error {
		// An unset shell variable would otherwise give every key to the devices of the destination.
		if (options.Prefix+options.Key == "") != *copiesAll {
			return errors.New("pass either a --prefix that is not empty, or --all, or a --key")
		}
		printer := &forwardPrinter{session: session, options: options}
		err := printer.printProgress(ctx, session.Client)
		for options.Follow && printer.hasStarted && ctx.Err() == nil && printer.outputError == nil && isTransientForwardError(err) {
			if printer.isConnected {
				printWarning("%s; trying again", err)
			}
			printer.isConnected = false
			select {
			case <-time.After(watchRetryInterval):
			case <-ctx.Done():
			}
			if node, dialError := session.newClient(); dialError == nil {
				err = printer.printProgress(ctx, node)
				node.Close()
			}
		}
		if options.Follow && ctx.Err() != nil {
			return nil
		}
		return err
	})
}

// isTransientForwardError includes a void cursor and a failing disk, since each attempt starts by comparing all keys.
func isTransientForwardError(err error) bool {
	return !isPermanentFeedError(err) || errors.Is(err, dagkv.ErrCursorExpired) || errors.Is(err, dagkv.ErrStorage)
}

type forwardPrinter struct {
	session *session
	options dagkv.ForwardOptions
	// hasStarted says that the node has accepted an attempt, and isConnected that it has accepted the last one.
	hasStarted, isConnected bool
	outputError             error
}

func (p *forwardPrinter) printProgress(ctx context.Context, node *client.Client) error {
	var printed dagkv.ForwardProgress
	printTime := time.Now()
	for progress, err := range node.Forward(ctx, p.options) {
		if err != nil {
			return err
		}
		p.hasStarted, p.isConnected = true, true
		format := "comparing: %d keys so far, %d versions written"
		switch {
		case progress.IsCopied && !printed.IsCopied:
			format = "copied: %d keys compared, %d versions written"
		case !progress.IsCopied && progress.PendingKeyCount > 0 && printed.PendingKeyCount == 0:
		case progress == printed || time.Since(printTime) < forwardReportInterval:
			continue
		case progress.IsCopied:
			format = "following: %d keys compared, %d versions written"
		}
		line := fmt.Sprintf(format, progress.KeyCount, progress.VersionCount)
		if progress.PendingKeyCount > 0 {
			line += fmt.Sprintf("; keys whose attachments are not uploaded yet: %d, such as %s (if the device is lost, remove the reference in the source)",
				progress.PendingKeyCount, escapeText(progress.FirstPendingKey))
		}
		printed, printTime = progress, time.Now()
		if p.outputError = errors.Join(p.session.output.printResult(progress, "%s", line), p.session.output.Flush()); p.outputError != nil {
			return p.outputError
		}
	}
	return nil
}
