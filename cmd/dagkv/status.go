package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/client"
)

const (
	statusPollInterval = 500 * time.Millisecond
	// statusRequestTimeout distinguishes a paused or hung node from a slow one.
	statusRequestTimeout = 30 * time.Second
	// timeoutGracePeriod lets the node's answer to an expired --timeout arrive, since that names the cause.
	timeoutGracePeriod = 5 * time.Second
)

var errNoDataset = errors.New(`holds no dataset that this token covers; see "dagkv fleet grant"`)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Say whether a node is current and, if not, why and what to do",
		Args:  requireArguments(0, 0),
	}
	verbose := command.Flags().BoolP("verbose", "v", false, "also list the peers and the missing blocks")
	untilCurrent := command.Flags().Bool("until-current", false, "show progress until the node is current and two relays, or the only one, have all its earlier data")
	timeout := command.Flags().Duration("timeout", 0, "limit on the wait of --until-current; 0 is unlimited")
	command.PreRunE = func(*cobra.Command, []string) error { return checkNotNegative("--timeout", *timeout) }
	return newClientCommand(command, func(ctx context.Context, session *session) error {
		if *untilCurrent && *timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithDeadline(ctx, time.Now().Add(*timeout).Add(timeoutGracePeriod))
			defer cancel()
		}
		datasets, err := collectStatuses(ctx, session, *untilCurrent, *timeout)
		if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
			return fmt.Errorf("--timeout %s has passed without an answer; the node may be paused or overloaded", *timeout)
		} else if err != nil {
			return err
		}
		if status := &datasets[0].Status; *untilCurrent && session.dataset == "" && len(datasets) == 1 && status.Health.Code == dagkv.HealthLeft {
			return session.output.printResult(status, "%s has left all its datasets, and stores no data", escapeText(status.Name))
		}
		return printStatuses(session, datasets, *verbose)
	})
}

// listSelectedDatasets returns the dataset of --dataset, or else all of the node, the default one first.
func listSelectedDatasets(ctx context.Context, session *session) ([]dagkv.DatasetStatus, error) {
	if session.dataset != "" && session.dataset != dagkv.AllDatasets {
		status, err := fetchStatus(ctx, session)
		return []dagkv.DatasetStatus{{Name: session.dataset, Status: status}}, err
	}
	node, err := describeNode(ctx, session)
	if err == nil && len(node.Datasets) == 0 {
		err = fmt.Errorf("%s %w", node.Name, errNoDataset)
	}
	if index := slices.IndexFunc(node.Datasets, func(held dagkv.DatasetStatus) bool { return held.Name == dagkv.DefaultDataset }); index > 0 {
		node.Datasets = slices.Concat(node.Datasets[index:index+1], node.Datasets[:index], node.Datasets[index+1:])
	}
	return node.Datasets, err
}

// collectStatuses with untilCurrent leaves the wait to the node, which covers all datasets unless the session names one.
func collectStatuses(ctx context.Context, session *session, untilCurrent bool, timeout time.Duration) ([]dagkv.DatasetStatus, error) {
	if !untilCurrent {
		return listSelectedDatasets(ctx, session)
	}
	current, err := waitUntilCurrent(ctx, session, timeout)
	if err != nil {
		return nil, err
	}
	datasets, err := listSelectedDatasets(ctx, session)
	if errors.Is(err, errNoDataset) {
		return []dagkv.DatasetStatus{{Name: dagkv.DefaultDataset, Status: current}}, nil
	}
	for i := range datasets {
		if datasets[i].Status.Dataset == current.Dataset {
			datasets[i].Status = current
		}
	}
	return datasets, err
}

// printStatuses prints only the first status as JSON, so that the output stays one object.
func printStatuses(session *session, datasets []dagkv.DatasetStatus, isVerbose bool) error {
	if session.output.asJSON {
		return session.output.printJSON(datasets[0].Status)
	}
	for i := range datasets {
		if held := &datasets[i]; len(datasets) > 1 || held.Name != dagkv.DefaultDataset {
			fmt.Fprintf(session.output, "%s: ", escapeText(held.Name))
		}
		fmt.Fprintln(session.output, formatHealthLine(datasets[i].Status))
	}
	fmt.Fprintf(session.output, "Status page: %s\n", session.StatusPageURL())
	for i := 0; i < len(datasets) && isVerbose; i++ {
		if err := printStatusDetails(session.output, datasets[i].Name, datasets[i].Status); err != nil {
			return err
		}
	}
	return nil
}

func fetchStatus(ctx context.Context, session *session) (dagkv.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, statusRequestTimeout)
	defer cancel()
	return session.Status(ctx)
}

// waitUntilCurrent requests the status meanwhile only to show progress, and to notice a node that hangs.
func waitUntilCurrent(ctx context.Context, session *session, timeout time.Duration) (dagkv.Status, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var options []client.Option
	if timeout > 0 {
		options = append(options, client.WithTimeout(timeout))
	}
	var current dagkv.Status
	result := make(chan error, 1)
	go func() {
		var err error
		current, err = session.WaitUntilCurrent(ctx, options...)
		result <- err
	}()
	bar := newProgressBar("", -1, false)
	defer clearProgressBar(bar)
	for {
		select {
		case err := <-result:
			return current, err
		case <-time.After(statusPollInterval):
		}
		switch datasets, err := listSelectedDatasets(ctx, session); {
		case errors.Is(err, errNoDataset):
			bar.Describe(escapeText(err.Error()))
		case err != nil:
			return dagkv.Status{}, err
		default:
			description, mergedCount := describeProgress(datasets)
			bar.Describe(escapeText(description))
			_ = bar.Set64(int64(mergedCount)) // Progress is not a result.
		}
	}
}

// describeProgress describes the first of datasets that is not in sync.
func describeProgress(datasets []dagkv.DatasetStatus) (description string, mergedCount uint64) {
	index := slices.IndexFunc(datasets, func(held dagkv.DatasetStatus) bool { return !held.Status.IsInSyncWithPeers() })
	status := &datasets[max(0, index)].Status
	if index < 0 {
		return "in sync; waiting until the relays confirm their copies", status.MergedBlocks
	}
	description = fmt.Sprintf("%s: %s", status.Health.Code, status.Health.Message)
	if len(datasets) > 1 {
		description = datasets[index].Name + ": " + description
	}
	if status.SecondsLeft > 0 {
		description += fmt.Sprintf("; about %.0f s left", status.SecondsLeft)
	}
	return description, status.MergedBlocks
}

func formatHealthLine(status dagkv.Status) string {
	verdict := "is current"
	if status.Health.Code != dagkv.HealthCurrent {
		verdict = fmt.Sprintf("is not current (%s)", status.Health.Code)
	}
	return escapeText(strings.TrimSpace(fmt.Sprintf("%s %s: %s. %s", status.Name, verdict, status.Health.Message, status.Health.Action)))
}

func printStatusDetails(output io.Writer, dataset string, status dagkv.Status) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	printRow := func(cells ...any) { printTableRow(table, cells...) }
	printRow()
	printRow("Node", status.Role+", "+string(status.State))
	if !status.CertificateExpiryTime.IsZero() {
		printRow("Certificate", "expires at "+status.CertificateExpiryTime.Format(time.RFC3339))
	}
	printRow("Dataset", dataset+", "+string(status.Dataset))
	printRow("Heads", fmt.Sprintf("%d, digest %s", status.HeadCount, status.HeadsDigest))
	printRow("Blocks", fmt.Sprintf("%d merged, %d pruned, %d staged, %d missing, %d damaged, %d unreplicated, %d unconfirmed",
		status.MergedBlocks, status.PrunedBlocks, status.StagedBlocks, status.MissingBlocks, status.DamagedBlocks, status.UnreplicatedBlocks, status.UnconfirmedBlocks))
	if status.PinnedAttachmentBytes > 0 || status.DamagedAttachments > 0 {
		printRow("Attachments", fmt.Sprintf("%d bytes pinned, %d unreplicated; %d damaged", status.PinnedAttachmentBytes, status.UnreplicatedAttachmentBytes, status.DamagedAttachments))
	}
	if status.MissingAttachments > 0 {
		printRow("Awaited", fmt.Sprintf("%d attachments missing, %d of them lost", status.MissingAttachments, status.LostAttachments))
	}
	printRow("Sync", fmt.Sprintf("%s, about %d packets in the last minute", status.SyncMode, status.PacketsPerMinute))
	if len(status.Peers) > 0 {
		printRow()
		printRow("PEER", "ADDRESS", "DIRECTION", "CONNECTED", "ROUND TRIP", "TCP", "LAG", "LAST ERROR")
	}
	for i := range status.Peers {
		peer := &status.Peers[i]
		printRow(peer.Name, peer.Address, peer.Direction, peer.Connected, fmt.Sprintf("%.0f ms", peer.RoundTripMilliseconds), peer.CongestionControl, peer.LagBlocks, peer.LastError)
	}
	if len(status.Missing) > 0 {
		printRow()
		printRow("MISSING BLOCK", "AGE", "ATTEMPTS", "ANNOUNCED BY", "LAST ERROR")
	}
	for _, missing := range status.Missing {
		printRow(missing.Block, time.Since(missing.Since).Round(time.Second), missing.Attempts, missing.AnnouncedBy, missing.LastError)
	}
	return table.Flush()
}

func printTableRow(table *tabwriter.Writer, cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = escapeText(fmt.Sprint(cell))
	}
	fmt.Fprintln(table, strings.Join(texts, "\t"))
}
