package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	"github.com/spf13/cobra"
	"golang.org/x/text/unicode/norm"

	"github.com/norvane/dagkv/client"
	"github.com/norvane/dagkv/internal/authority"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/importfile"
	"github.com/norvane/dagkv/internal/statement"
)

var accessNames = map[statement.Access]string{statement.AccessRead: "read", statement.AccessWrite: "write"}

func newFleetGrantCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "grant DIR (--name DEVICE [--write NAME]... [--read NAME]... | --file CSV)",
		Short: "Replace the datasets that a device holds",
		Long: `Replace the datasets that a device holds, through the relay that --api or --data selects. They catch up
in the order of the flags. The device leaves any other dataset, once a relay has its writes. A head-office
relay takes the name '*' for all datasets.

--file takes a CSV with the columns device, write and read, whose cells list datasets, or with the columns
device, dataset and access, and a row for each dataset. It grants nothing if it refuses a row.`,
		Args: requireArguments(1, 1),
	}
	var entries []statement.Entry
	flags := command.Flags()
	for access, name := range accessNames {
		flags.Func(name, "`name` of a dataset that the device may "+name+"; may be repeated", func(dataset string) error {
			entries = append(entries, statement.Entry{Dataset: dataset, Access: access})
			return validateDatasetSelection(dataset)
		})
	}
	devices := flags.StringArray("name", nil, "`name` of the device; may be repeated")
	path := flags.String("file", "", "CSV `file` of many grants, or - for standard input")
	encoding := flags.String("encoding", "", "character encoding of --file, by a `name` such as windows-1252 (default UTF-8)")
	isForced := flags.Bool("force", false, "refuse the device's unsent writes to the datasets that it loses; it keeps them for dagkv export")
	return newNodeCommand(command, func(ctx context.Context, session *session) (err error) {
		var requests []authority.GrantRequest
		switch {
		case (*path == "") == (len(*devices) == 0) || *path != "" && len(entries) > 0:
			return errors.New("pass either --name with --write and --read, or --file")
		case *path != "":
			err = readInput(ctx, *path, func(input io.Reader, _ int64) (err error) {
				if requests, err = parseGrants(input, *encoding); err != nil {
					return fmt.Errorf("%s, %w", *path, err)
				}
				return nil
			})
		}
		if err != nil {
			return err
		}
		for _, device := range *devices {
			requests = append(requests, authority.GrantRequest{Device: device, Entries: entries})
		}
		fleet, err := identity.OpenFleet(session.arguments[0])
		if err != nil {
			return err
		}
		for i := range requests {
			// Some programs save an accent as a character of its own.
			if device := requests[i].Device; !norm.NFC.IsNormalString(device) && fleet.CheckEnrolled(device) != nil {
				requests[i].Device = norm.NFC.String(device)
			}
			requests[i].Force = *isForced
		}
		if err := signAndDeliver(ctx, session, func(signer *authority.Authority, _ client.NodeDatasets) ([]byte, error) {
			return signer.SignGrants(requests...)
		}); err != nil {
			return err
		}
		return printGrants(session.output, requests)
	})
}

func printGrants(output *printer, requests []authority.GrantRequest) error {
	for _, request := range requests {
		var datasets []map[string]string
		for _, entry := range request.Entries {
			datasets = append(datasets, map[string]string{"name": entry.Dataset, "access": accessNames[entry.Access]})
		}
		if err := output.printResult(map[string]any{"device": request.Device, "datasets": datasets},
			"granted %s: %s", request.Device, formatEntries(request.Entries)); err != nil {
			return err
		}
	}
	return nil
}

func formatEntries(entries []statement.Entry) string {
	texts := make([]string, len(entries))
	for i, entry := range entries {
		texts[i] = accessNames[entry.Access] + " " + entry.Dataset
	}
	return cmp.Or(strings.Join(texts, ", "), "no dataset")
}

// parseGrants joins the rows of each device, in their order. A misread row would make a tablet erase a dataset, so it guesses nothing.
func parseGrants(input io.Reader, encoding string) (requests []authority.GrantRequest, err error) {
	indexes := map[string]int{}
	err = importfile.ReadTable(input, encoding, "device", func(cells map[string]string) error {
		entries, err := parseGrantRow(cells)
		if err != nil {
			return err
		}
		device := cells["device"]
		if _, isListed := indexes[device]; !isListed {
			indexes[device], requests = len(requests), append(requests, authority.GrantRequest{Device: device})
		}
		request := &requests[indexes[device]]
		for _, entry := range entries {
			index := slices.IndexFunc(request.Entries, func(other statement.Entry) bool { return other.Dataset == entry.Dataset })
			if index < 0 {
				request.Entries = append(request.Entries, entry)
			} else if request.Entries[index].Access != entry.Access {
				return fmt.Errorf("device %q has both read and write for dataset %q; write includes read", device, entry.Dataset)
			}
		}
		return nil
	})
	if err == nil && len(requests) == 0 {
		err = errors.New("the file has no row below its header")
	}
	return requests, err
}

func parseGrantRow(cells map[string]string) (entries []statement.Entry, err error) {
	countColumns := func(names ...string) int {
		return len(slices.DeleteFunc(names, func(name string) bool { _, exists := cells[name]; return !exists }))
	}
	lists := map[statement.Access]string{statement.AccessWrite: cells["write"], statement.AccessRead: cells["read"]}
	switch listCount, pairCount := countColumns("write", "read"), countColumns("dataset", "access"); {
	case listCount == 0 && pairCount == 2:
		access := strings.ToLower(strings.TrimSpace(cells["access"]))
		if access != "read" && access != "write" {
			return nil, fmt.Errorf("access %.40q is not read or write", cells["access"])
		}
		lists[map[string]statement.Access{"read": statement.AccessRead, "write": statement.AccessWrite}[access]] = cells["dataset"]
	// Beside only one of them, a further column may be the other one, misspelled.
	case pairCount > 0 || listCount == 0 || listCount == 1 && len(cells) > 2:
		return nil, errors.New("the header must have the columns device, write and read, or else device, dataset and access")
	}
	for _, access := range []statement.Access{statement.AccessWrite, statement.AccessRead} {
		for dataset := range strings.FieldsFuncSeq(strings.ToLower(lists[access]), func(character rune) bool { return unicode.IsSpace(character) || strings.ContainsRune(",;|", character) }) {
			if err := validateDatasetSelection(dataset); err != nil {
				return nil, err
			}
			entries = append(entries, statement.Entry{Dataset: dataset, Access: access})
		}
	}
	if len(entries) == 0 {
		return nil, fmt.Errorf("device %q has no dataset; to take all from it, grant it with --name alone", cells["device"])
	}
	return entries, nil
}
