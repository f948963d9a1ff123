package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

func newSyncModeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sync-mode [full|metered|upload_only|off]",
		Short: "Show or set which traffic a running node allows",
		Long: `Show or set which traffic a running node allows, until it stops. metered receives everything
with less traffic, up to 5 s later. upload_only sends a tablet's writes and downloads no others.
off sends no packet. Reads and writes work in every mode.`,
		Args: requireArguments(0, 1),
	}
	return newClientCommand(command, func(ctx context.Context, session *session) error {
		if command.Flags().NArg() > 0 {
			if err := session.SetSyncMode(ctx, dagkv.SyncMode(command.Flags().Arg(0))); err != nil {
				return err
			}
		}
		mode, err := session.GetSyncMode(ctx)
		if err != nil {
			return err
		}
		return session.output.printResult(protocol.SyncModeBody{Mode: mode}, "%s", escapeText(string(mode)))
	})
}

func newNetworkChangedCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "network-changed",
		Short: "Make a running node reconnect at once after a change of network",
		Args:  requireArguments(0, 0),
	}
	return newClientCommand(command, func(ctx context.Context, session *session) error {
		if err := session.NotifyNetworkChanged(ctx); err != nil {
			return err
		}
		return session.output.printResult(struct{}{}, "the node is reconnecting")
	})
}
