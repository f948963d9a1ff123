package main

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

func newFinishUpgradeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "finish-upgrade",
		Short: "End a running node's waits after an upgrade from the first release",
		Long: "Merge the state of each peer that the health code upgrade_needs_relay names. Superseded versions may remain as conflicts.\n" +
			"A relay with a retention also stops keeping its format 1 history for devices that have not upgraded.",
		Args: requireArguments(0, 0),
	}
	return newClientCommand(command, func(ctx context.Context, session *session) error {
		peerNames, err := session.FinishUpgrade(ctx)
		if err != nil {
			return err
		}
		response := protocol.FinishUpgradeResponse{Peers: peerNames}
		if len(peerNames) == 0 {
			return session.output.printResult(response, "the upgrade is finished, and no peer's state was waiting")
		}
		return session.output.printResult(response, "the node will merge the state of %s", strings.Join(peerNames, ", "))
	})
}
