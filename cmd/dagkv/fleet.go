package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

func newFleetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fleet",
		Short: "Create the fleet CA, and enroll, revoke and list devices",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newFleetInitCommand(), newFleetEnrollCommand(), newFleetRevokeCommand(), newFleetStatusCommand())
	return command
}

func newFleetInitCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "init DIR",
		Short: "Create the fleet CA in DIR",
		Args:  requireArguments(1, 1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			if err := identity.InitFleet(arguments[0]); err != nil {
				return err
			}
			fmt.Printf("created the fleet CA in %s; keep it private, and back it up\n", escapeText(arguments[0]))
			return nil
		},
	}
}

func newFleetRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke DIR --name NAME",
		Short: "Revoke a device permanently",
		Long:  "Sign a revocation with the CA in DIR and hand it to a running node, which spreads it\nto the fleet. It cannot be undone. The device's earlier writes stay.",
		Args:  requireArguments(1, 1),
	}
	names := command.Flags().StringArray("name", nil, "`name` of the device; may be repeated")
	requireFlags(command, "name")
	return newClientCommand(command, func(ctx context.Context, session *session) error {
		fleet, err := identity.OpenFleet(session.arguments[0])
		if err != nil {
			return err
		}
		// Signing records the name as revoked, so first check that a node can take the result.
		status, err := fetchStatus(ctx, session)
		if err != nil {
			return err
		}
		for _, name := range *names {
			revocation, err := fleet.Revoke(name)
			if err != nil {
				return err
			}
			if err := session.AddRevocation(ctx, revocation); err != nil {
				return fmt.Errorf("the node did not accept the revocation of %q: %w", name, err)
			}
			if err := session.output.printResult(map[string]string{"revoked": name}, "revoked %s", name); err != nil {
				return err
			}
		}
		if !slices.ContainsFunc(status.Peers, func(peer dagkv.PeerStatus) bool { return peer.Connected && !slices.Contains(*names, peer.Name) }) {
			printWarning("%s has no other peer connected, so the rest of the fleet has not learned of this; repeat the command on a connected node", status.Name)
		}
		return nil
	})
}
