package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"
)

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify",
		Short: "Check every checksum, hash and link of a running node",
		Long:  "Check every checksum, hash and link of a running node, and its state against its blocks.\nThe node fetches damaged blocks again from its peers. The exit code is 1 when there is a problem.",
		Args:  requireArguments(0, 0),
	}
	return newClientCommand(command, func(ctx context.Context, session *session) error {
		bar := newSpinner("verifying")
		report, err := session.Verify(ctx)
		clearProgressBar(bar)
		if err != nil {
			return err
		}
		if !session.output.asJSON {
			for _, problem := range report.Problems {
				fmt.Fprintln(session.output, escapeText(problem))
			}
		}
		err = session.output.printResult(report, "checked %d blocks and %d keys: %d problems", report.CheckedBlocks, report.CheckedKeys, report.ProblemCount)
		if err != nil || report.OK {
			return err
		}
		if report.DamagedBlocks > 0 {
			return fmt.Errorf("%d blocks are damaged; the node fetches them from its peers, so verify again once \"dagkv status\" is current", report.DamagedBlocks)
		}
		return fmt.Errorf("the replica has %d problems", report.ProblemCount)
	})
}
