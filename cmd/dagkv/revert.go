package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

func newRevertCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revert --author NAME --since TIME",
		Short: "Undo the writes of one device",
		Long: `Write back the values that a device's writes superseded, and delete the keys that they created.
Each key is listed as restored, deleted or unchanged, or as skipped: edited later by another device, pruned from this node's history
or forwarded without it, or ambiguous, if an earlier release may have written it before --since. The exit status is 1 if a key is pruned or ambiguous, since it keeps the device's value.`,
		Example: "  dagkv revert --author tablet-17 --since 2h --dry-run",
		Args:    requireArguments(0, 0),
	}
	var selection dagkv.RevertOptions
	command.Flags().StringVar(&selection.Author, "author", "", "`name` of the device whose writes are undone")
	since := command.Flags().String("since", "", "`time` of the earliest write, such as 2027-01-08T09:00:00Z, or its age, such as 90m")
	command.Flags().StringVar(&selection.Prefix, "prefix", "", "select the keys that start with this `prefix`")
	command.Flags().BoolVar(&selection.DryRun, "dry-run", false, "list the outcomes, and write nothing")
	buildOptions := addReadFlags(command)
	return newClientCommand(command, func(ctx context.Context, session *session) (err error) {
		if selection.Since, err = protocol.ParseSince(*since, time.Now()); err != nil {
			return err
		}
		counts := make(map[dagkv.RevertOutcome]int)
		for result, err := range session.Revert(ctx, selection, buildOptions()...) {
			if counts[result.Outcome]++; err == nil {
				err = session.output.printResult(result, "%s\t%s", result.Outcome, escapeText(result.Key))
			}
			if err != nil {
				return err
			}
		}
		summary := fmt.Sprintf("%d restored, %d deleted, %d unchanged; skipped: %d edited, %d pruned",
			counts[dagkv.RevertRestored], counts[dagkv.RevertDeleted], counts[dagkv.RevertUnchanged], counts[dagkv.RevertEdited], counts[dagkv.RevertPruned])
		if count := counts[dagkv.RevertAmbiguous]; count > 0 {
			summary += fmt.Sprintf(", %d ambiguous", count)
		}
		if selection.DryRun {
			summary += " (dry run: nothing was written)"
		}
		err = session.output.Flush()
		fmt.Fprintln(os.Stderr, summary)
		if err == nil && counts[dagkv.RevertPruned] > 0 {
			return fmt.Errorf("%d keys keep the values of %s; repeat the revert on a relay with complete history, "+
				"or, for writes that were forwarded from another dataset, run it in that dataset and forward the keys again",
				counts[dagkv.RevertPruned], selection.Author)
		}
		if count := counts[dagkv.RevertAmbiguous]; err == nil && count > 0 {
			return fmt.Errorf("%d keys keep the values of %s, which may precede --since; check them with dagkv history, or use an earlier --since", count, selection.Author)
		}
		return err
	})
}
