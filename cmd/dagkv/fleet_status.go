package main

import (
	"context"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/client"
	"github.com/norvane/dagkv/internal/httpapi/fleetview"
)

func newFleetStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status [--stale DURATION]",
		Short: "List every device of the fleet, as any relay knows it",
		Long: `List every device that any relay has seen. A terminal gets a table, with the devices that need
attention first, and a verdict. A pipe, a file or --json gets JSON Lines, sorted by name.
Without --dataset it covers all datasets of the relay. The table then has each device's worst condition.`,
		Args: requireArguments(0, 0),
	}
	minSilence := command.Flags().Duration("stale", 0, "list only the disconnected devices that have been silent for at least this `duration`")
	return newClientCommand(command, func(ctx context.Context, session *session) error {
		var options []client.Option
		isFiltered := command.Flags().Changed("stale")
		if isFiltered {
			options = append(options, client.WithStale(*minSilence))
		}
		ctx, cancel := context.WithTimeout(ctx, statusRequestTimeout)
		defer cancel()
		if session.dataset == "" {
			node, err := describeNode(ctx, session)
			if err != nil {
				return err
			}
			if len(node.Datasets) != 1 || node.Datasets[0].Name != dagkv.DefaultDataset {
				session = session.withDataset(dagkv.AllDatasets)
			}
		}
		devices, err := session.Fleet(ctx, options...)
		if err != nil {
			return err
		}
		if session.output.isTerminal && !session.output.asJSON {
			return printFleetTable(session.output, devices, isFiltered, time.Now())
		}
		return printJSONLines(session.output, devices)
	})
}

// printFleetTable prints the verdict last, where a long table does not scroll it away. A filtered list has none.
func printFleetTable(output io.Writer, devices []dagkv.FleetDevice, isFiltered bool, now time.Time) error {
	assessed := fleetview.KeepMostUrgent(fleetview.AssessDevices(devices))
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if len(assessed) > 0 {
		printTableRow(table, "DEVICE", "ROLE", "STATUS", "LAST HEARD", "BEHIND", "UNSENT", "RELAY", "VERSION")
	}
	for i := range assessed {
		device := &assessed[i]
		unsent := fmt.Sprint(device.UnreplicatedBlocks)
		if device.UnreplicatedAttachmentBytes > 0 {
			unsent += fmt.Sprintf(" and %.1f MB of attachments", max(0.1, float64(device.UnreplicatedAttachmentBytes)/1e6))
		}
		if !device.IsConnected {
			unsent += " when last heard"
		}
		label := device.Label
		if device.Dataset != "" && device.Severity != dagkv.SeverityOK {
			label += " (" + device.Dataset + ")"
		}
		printTableRow(table, device.Name, device.Role, label, formatLastContact(device.FleetDevice, now),
			device.LagBlocks, unsent, device.Relay, device.Version)
	}
	if !isFiltered {
		verdict := fleetview.DeriveVerdict(assessed)
		fmt.Fprintf(table, "\n%s\n", strings.TrimSpace(verdict.Headline+". "+verdict.Detail))
	} else if len(assessed) == 0 {
		fmt.Fprintln(table, "No device has been silent for that long.")
	}
	return table.Flush()
}

func formatLastContact(device dagkv.FleetDevice, now time.Time) string {
	switch {
	case device.IsConnected:
		return "now"
	case device.LastContact.IsZero():
		return "unknown"
	}
	return humanize.RelTime(device.LastContact, now, "ago", "from now")
}
