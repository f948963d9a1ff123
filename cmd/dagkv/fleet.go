package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

// maxRevocationsPerRequest keeps a body under the limit of POST /v1/revocations.
const maxRevocationsPerRequest = 10_000

func newFleetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fleet",
		Short: "Create the fleet CA and datasets, and enroll, grant, revoke and list devices",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newFleetInitCommand(), newFleetEnrollCommand(), newFleetRevokeCommand(), newFleetDatasetCommand(), newFleetGrantCommand(), newFleetStatusCommand())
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
	return newNodeCommand(command, func(ctx context.Context, session *session) error {
		fleet, err := identity.OpenFleet(session.arguments[0])
		if err != nil {
			return err
		}
		// Signing records a name as revoked, so first check all names, and that a node can take the result.
		for _, name := range *names {
			if err := fleet.CheckEnrolled(name); err != nil {
				return err
			}
		}
		status, err := describeNode(ctx, session)
		if err != nil {
			return err
		}
		// A tablet's clock may be wrong by any amount, and that of a revoked relay is set by whoever has it.
		isNodeClockTrusted := status.Role != string(identity.RoleTablet) && !slices.Contains(*names, status.Name)
		revocationTime, err := chooseRevocationTime(ctx, session, isNodeClockTrusted)
		if err != nil {
			return err
		}
		// The node's own name is last, since its peers then close their connections and confirm nothing more.
		otherNames := slices.DeleteFunc(slices.Clone(*names), func(name string) bool { return name == status.Name })
		batches := slices.Collect(slices.Chunk(otherNames, maxRevocationsPerRequest))
		if len(otherNames) < len(*names) {
			batches = append(batches, []string{status.Name})
		}
		isConfirmed := true
		for _, batch := range batches {
			isBatchConfirmed, err := revokeDevices(ctx, session, fleet, batch, revocationTime)
			if err != nil {
				return err
			}
			isConfirmed = isConfirmed && isBatchConfirmed
		}
		const advice = "; repeat the command on a connected node"
		isOtherPeer := func(peer dagkv.PeerStatus) bool { return peer.Connected && !slices.Contains(*names, peer.Name) }
		if !isConfirmed && slices.ContainsFunc(status.Datasets, func(held dagkv.DatasetStatus) bool { return slices.ContainsFunc(held.Status.Peers, isOtherPeer) }) {
			printWarning("no peer of %s has confirmed this, so the rest of the fleet may not have learned of it"+advice, status.Name)
		} else if !isConfirmed {
			printWarning("%s has no other peer connected, so the rest of the fleet has not learned of this"+advice, status.Name)
		}
		return nil
	})
}

// chooseRevocationTime returns this machine's time, or the node's if that is later and isNodeClockTrusted. A time that is
// too early would end a revoked relay's renewals early and lock out its tablets, and one that is too late would extend them.
func chooseRevocationTime(ctx context.Context, session *session, isNodeClockTrusted bool) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, statusRequestTimeout)
	defer cancel()
	nodeTime, err := session.GetTime(ctx)
	localTime := time.Now()
	chosenTime := localTime
	if isNodeClockTrusted && nodeTime.After(localTime) {
		chosenTime = nodeTime
	}
	if nodeTime.Sub(localTime) > time.Hour {
		printWarning("this machine's clock reads %s and the node's %s; the revocation is dated %s",
			localTime.UTC().Format(time.RFC3339), nodeTime.Format(time.RFC3339), chosenTime.UTC().Format(time.RFC3339))
	}
	return chosenTime, err
}

// revokeDevices sends all names in one request, so that none of those devices can be the peer that confirms it.
func revokeDevices(ctx context.Context, session *session, fleet *identity.Fleet, names []string, now time.Time) (isConfirmed bool, err error) {
	var revocations []byte
	var entryRemovals []func() error
	for _, name := range names {
		revocation, removeEntry, err := fleet.RevokeAt(name, now)
		if err != nil {
			return false, err
		}
		revocations, entryRemovals = append(revocations, revocation...), append(entryRemovals, removeEntry)
	}
	if isConfirmed, err = session.SpreadRevocation(ctx, revocations); isOutcomeUnknown(err) {
		return false, fmt.Errorf("%w; the node may have accepted the revocation of %q, and the command can be repeated", err, names)
	} else if err != nil {
		// After any other error, such as a full disk, the node may enforce and spread the revocations.
		if errors.Is(err, dagkv.ErrInvalid) {
			for _, removeEntry := range slices.Backward(entryRemovals) { // Only the last line can be truncated.
				if removalError := removeEntry(); removalError != nil {
					printWarning("a refused name stays in revoked.txt: %s", removalError)
				}
			}
		}
		return false, fmt.Errorf("the node did not accept the revocation of %q: %w", names, err)
	}
	for _, name := range names {
		if err := session.output.printResult(map[string]string{"revoked": name}, "revoked %s", name); err != nil {
			return false, err
		}
	}
	return isConfirmed, nil
}
