package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

func newTokenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "token",
		Short: "Create, list and revoke API tokens with less than full access",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newTokenCreateCommand(), newTokenListCommand(), newTokenRevokeCommand())
	return command
}

func newTokenCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create --name NAME --access metrics|read|write|admin [--dataset NAME]...",
		Short: "Create an API token of a running node, and print it",
		Long: `Create an API token of a running node, and print it. The node cannot show it again.
Each level includes the ones above it:

  metrics  the metrics, the status and the list of devices
  read     keys, values, conflicts and history
  write    puts, patches, deletes, imports and reverts
  admin    backups, tokens, the sync mode and every other operation`,
		Args: requireArguments(0, 0),
	}
	var token dagkv.Token
	command.Flags().StringVar(&token.Name, "name", "", "`name` under which the token is listed and revoked")
	command.Flags().StringVar((*string)(&token.Access), "access", "", "access `level`: metrics, read, write or admin")
	command.Flags().StringArrayVar(&token.Datasets, "dataset", nil, "limit the token to the dataset with this `name`; may be repeated")
	requireFlags(command, "name", "access")
	return newNodeCommand(command, func(ctx context.Context, session *session) error {
		secret, err := session.CreateToken(ctx, token)
		if isOutcomeUnknown(err) {
			return fmt.Errorf("%w; if \"dagkv token list\" shows %q, revoke it and create it again", err, token.Name)
		} else if err != nil {
			return err
		}
		return session.output.printResult(protocol.CreateTokenResponse{Token: secret}, "%s", secret)
	})
}

func newTokenListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the API tokens of a running node, without their secrets", Args: requireArguments(0, 0)}
	return newNodeCommand(command, func(ctx context.Context, session *session) error {
		tokens, err := session.ListTokens(ctx)
		if err != nil {
			return err
		}
		if session.output.asJSON {
			return printJSONLines(session.output, tokens)
		}
		table := tabwriter.NewWriter(session.output, 0, 0, 2, ' ', 0)
		printTableRow(table, "NAME", "ACCESS", "DATASETS", "CREATED")
		for _, token := range tokens {
			printTableRow(table, token.Name, token.Access, cmp.Or(strings.Join(token.Datasets, ","), "(all)"), token.Time.Format(time.RFC3339))
		}
		return table.Flush()
	})
}

func newTokenRevokeCommand() *cobra.Command {
	command := &cobra.Command{Use: "revoke --name NAME", Short: "Revoke an API token, and end its open requests", Args: requireArguments(0, 0)}
	name := command.Flags().String("name", "", "`name` of the token")
	requireFlags(command, "name")
	return newNodeCommand(command, func(ctx context.Context, session *session) error {
		if err := session.RevokeToken(ctx, *name); err != nil {
			return err
		}
		return session.output.printResult(map[string]string{"revoked": *name}, "revoked token %s", *name)
	})
}
