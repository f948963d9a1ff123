package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/client"
	"github.com/norvane/dagkv/internal/authority"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/statement"
	"github.com/norvane/dagkv/internal/topology"
)

func newFleetDatasetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dataset DIR --name NAME --relay DEVICE=HOST:PORT...",
		Short: "Create a dataset, or change its relays",
		Long: `Create a dataset on the first relay named, which --api or --data selects, or replace the relays of
an existing one. The CA in DIR signs that, and the relay spreads it. The command can be repeated.
After a change of CA, it keeps a dataset that any device has reported to that relay. --genesis
names one that none has, or corrects the descriptor of a dataset that was created again.

With --name default, each device that has no grant for the dataset "default" leaves it.`,
		Args: requireArguments(1, 1),
	}
	name := command.Flags().String("name", "", "`name` of the dataset: lowercase letters, digits and hyphens")
	relayTexts := command.Flags().StringArray("relay", nil, "a relay that holds it and its peer address, as `DEVICE=HOST:PORT`; may be repeated")
	knownGenesis := command.Flags().String("genesis", "", "`CID` of the first block, as the field \"dataset\" in the status of a device that has the data")
	isNew := command.Flags().Bool("new", false, "confirm that the name is new, if no relay has kept its data through a change of CA")
	requireFlags(command, "name", "relay")
	return newNodeCommand(command, func(ctx context.Context, session *session) error {
		relays, err := parseRelays(*relayTexts)
		if err = errors.Join(statement.ValidateDatasetName(*name), err); err != nil {
			return err
		}
		if err := signAndDeliver(ctx, session, func(signer *authority.Authority, node client.NodeDatasets) ([]byte, error) {
			descriptor, exists := signer.GetDescriptor(*name)
			if *knownGenesis != "" {
				for i := range node.Datasets {
					if held := &node.Datasets[i]; held.Name != *name && string(held.Status.Dataset) == *knownGenesis {
						return nil, fmt.Errorf("--genesis is the first block of the dataset %q on %s; pass that of \"dagkv status --dataset %s\"", held.Name, node.Name, *name)
					}
				}
				return signer.CorrectDescriptor(*name, descriptor.Genesis, *knownGenesis, relays)
			}
			if !exists {
				if node.Name != relays[0].Name {
					return nil, fmt.Errorf("a new dataset starts on its first relay, %q, and --api or --data selects %q", relays[0].Name, node.Name)
				}
				var options []client.Option
				if *isNew {
					options = append(options, client.WithNewName())
				}
				genesis, err := session.CreateDataset(ctx, *name, options...)
				if err != nil {
					return nil, err
				}
				descriptor.Genesis = string(genesis)
			}
			return signer.SignDescriptor(*name, descriptor.Genesis, relays)
		}); err != nil {
			return err
		}
		relayNames := make([]string, len(relays))
		for i, relay := range relays {
			relayNames[i] = relay.Name
		}
		relayNames = slices.Compact(relayNames)
		return session.output.printResult(map[string]any{"dataset": *name, "relays": relayNames}, "dataset %s is on %s", *name, strings.Join(relayNames, ", "))
	})
}

func parseRelays(texts []string) (relays []statement.Relay, err error) {
	for _, text := range texts {
		name, address, hasAddress := strings.Cut(text, "=")
		if !hasAddress {
			return nil, fmt.Errorf("--relay %q is not DEVICE=HOST:PORT, with the relay's enrolled name and the address of its --listen", text)
		}
		if err := topology.ValidateAddress(address); err != nil {
			return nil, fmt.Errorf("--relay %q: %w", text, err)
		}
		relays = append(relays, statement.Relay{Name: name, Address: address})
	}
	return relays, nil
}

// signAndDeliver hands the result of sign to the session's node. Signing is recorded in the fleet directory, so it first checks that a relay answers.
func signAndDeliver(ctx context.Context, session *session, sign func(*authority.Authority, client.NodeDatasets) ([]byte, error)) (err error) {
	signer, err := authority.Open(session.arguments[0])
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, signer.Close()) }()
	node, err := describeNode(ctx, session)
	if err != nil {
		return err
	}
	if node.Role != string(identity.RoleRelay) {
		return fmt.Errorf("%s is a tablet; pass the --api or --data of a relay", node.Name)
	}
	// This also tests the token. A relay of release 2bb644c lacks the call, so an empty request does that.
	known, err := session.ExportStatements(ctx)
	if errors.Is(err, protocol.ErrMethodNotAllowed) {
		if err = session.AddStatement(ctx, nil); errors.Is(err, dagkv.ErrInvalid) {
			err = nil
		}
	}
	if err = errors.Join(err, signer.Merge(known)); err != nil {
		return err
	}
	statements, err := sign(signer, node)
	if err != nil {
		return err
	}
	if err := session.AddStatement(ctx, statements); err != nil {
		return fmt.Errorf("%s has not confirmed what the CA has signed; repeat the command: %w", node.Name, err)
	}
	return nil
}
