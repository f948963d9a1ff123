package main

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/net/http/httpguts"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/client"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

const (
	// tokenVariable has no flag, because other users can read a command line.
	tokenVariable = "DAGKV_TOKEN"
	// environmentAnnotation marks a flag whose value came from the environment.
	environmentAnnotation = "dagkv_environment"
)

// applyEnvironment sets each flag that the command line omits from DAGKV_<FLAG>.
func applyEnvironment(flags *pflag.FlagSet) error {
	var failures []error
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := "DAGKV_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		value := os.Getenv(variable)
		if value == "" || flag.Changed || flag.Annotations[cobra.FlagSetByCobraAnnotation] != nil {
			return
		}
		if err := errors.Join(flags.Set(flag.Name, value), flags.SetAnnotation(flag.Name, environmentAnnotation, []string{variable})); err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", variable, err))
		}
	})
	return errors.Join(failures...)
}

func isOnCommandLine(command *cobra.Command, name string) bool {
	flag := command.Flags().Lookup(name)
	return flag.Changed && flag.Annotations[environmentAnnotation] == nil
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

// requireArguments accepts minimum to maximum arguments, and otherwise reports the usage line.
func requireArguments(minimum, maximum int) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if len(arguments) < minimum || len(arguments) > maximum {
			return fmt.Errorf("unexpected argument count %d; usage: %s", len(arguments), command.UseLine())
		}
		return nil
	}
}

// acceptArgumentOrFlag accepts one optional argument that stands for the named flag.
func acceptArgumentOrFlag(name string) cobra.PositionalArgs {
	return cobra.MatchAll(requireArguments(0, 1), func(command *cobra.Command, arguments []string) error {
		if len(arguments) > 0 && isOnCommandLine(command, name) {
			return fmt.Errorf("pass either the argument %q or --%s, not both", arguments[0], name)
		}
		return nil
	})
}

// session is what a client command works with.
type session struct {
	*client.Client
	output    *printer
	arguments []string
	// dataset is the value of --dataset, or empty.
	dataset string
	// newClient resolves the node's address again, since a restart may change it.
	newClient func() (*client.Client, error)
}

// newClientCommand is newNodeCommand with the flag --dataset.
func newClientCommand(command *cobra.Command, run func(context.Context, *session) error) *cobra.Command {
	dataset := command.Flags().String("dataset", dagkv.DefaultDataset, "`name` of the dataset")
	return newNodeCommand(command, func(ctx context.Context, session *session) error {
		// An empty name is refused, since an unset shell variable must not select the default dataset.
		if command.Flags().Changed("dataset") {
			if err := validateDatasetSelection(*dataset); err != nil {
				return fmt.Errorf("--dataset: %w", err)
			}
			session = session.withDataset(*dataset)
		}
		return run(ctx, session)
	})
}

// withDataset returns a copy of s whose calls concern the dataset name.
func (s *session) withDataset(name string) *session {
	selected := *s
	selected.Client, selected.dataset = s.Dataset(name), name
	selected.newClient = func() (*client.Client, error) {
		node, err := s.newClient()
		if err != nil {
			return nil, err
		}
		return node.Dataset(name), nil
	}
	return &selected
}

// newNodeCommand gives command the flags --api, --data and --json, and runs it against the node that they select.
func newNodeCommand(command *cobra.Command, run func(context.Context, *session) error) *cobra.Command {
	flags := command.Flags()
	address := flags.String("api", protocol.DefaultAPIAddress, "`address` of the node's HTTP API; the token comes from "+tokenVariable)
	dataDirectory := flags.String("data", "", "data `directory` of a local node, which supplies its address and token")
	asJSON := flags.Bool("json", false, "print JSON, one object per line")
	newClient := func() (*client.Client, error) { return resolveClient(command, *address, *dataDirectory) }
	command.RunE = func(command *cobra.Command, arguments []string) error {
		node, err := newClient()
		if err != nil {
			return err
		}
		output := newPrinter(os.Stdout, *asJSON)
		err = run(command.Context(), &session{Client: node, output: output, arguments: arguments, newClient: newClient})
		if dialError, ok := errors.AsType[*net.OpError](err); ok && dialError.Op == "dial" {
			err = fmt.Errorf("cannot reach the node: %w; check that \"dagkv serve\" is running", dialError)
		}
		if flushError := output.Flush(); err == nil {
			return flushError
		}
		return err
	}
	return command
}

// resolveClient prefers the command line to the environment, and --data to --api.
func resolveClient(command *cobra.Command, address, dataDirectory string) (*client.Client, error) {
	if !isOnCommandLine(command, "api") {
		if dataDirectory != "" {
			return client.NewFromDirectory(dataDirectory)
		}
		// An unset shell variable would otherwise select the node at the default address.
		if isOnCommandLine(command, "data") && !command.Flags().Changed("api") {
			return nil, errors.New("--data is empty; expected the node's data directory")
		}
	}
	if token, err := readTokenVariable(); err != nil {
		return nil, err
	} else if token != "" {
		return client.New(address, token), nil
	}
	// The token of the node in DAGKV_DATA must not go to whatever address --api names.
	if dataDirectory == "" || !isOnCommandLine(command, "data") {
		return nil, fmt.Errorf("no token for the API at %s: set %s, or pass --data with the node's data directory", address, tokenVariable)
	}
	endpoint, err := client.ReadEndpoint(dataDirectory)
	return client.New(address, endpoint.Token), err
}

// readTokenVariable trims whitespace, which an HTTP header cannot preserve.
func readTokenVariable() (string, error) {
	token := strings.TrimSpace(os.Getenv(tokenVariable))
	if !httpguts.ValidHeaderFieldValue(token) {
		return "", fmt.Errorf("%s: %w", tokenVariable, errUnusableToken)
	}
	return token, nil
}

func checkNotNegative(flagName string, duration time.Duration) error {
	if duration < 0 {
		return fmt.Errorf("%s %s is negative; expected a positive duration, or 0 for no limit", flagName, duration)
	}
	return nil
}

// addListFlag adds a repeatable flag whose items are separated by commas or line breaks. pflag's StringSlice drops all lines but the first.
func addListFlag(flags *pflag.FlagSet, items *[]string, name, usage string) {
	flags.Func(name, usage, func(value string) error {
		reader := csv.NewReader(strings.NewReader(strings.ReplaceAll(value, "\r", "\n")))
		reader.FieldsPerRecord = -1
		lines, err := reader.ReadAll()
		*items = append(*items, slices.Concat(lines...)...)
		return err
	})
}

// addReadFlags adds --after and --timeout, and returns a function that builds their options.
func addReadFlags(command *cobra.Command) func() []client.Option {
	after := command.Flags().String("after", "", "wait until the write with this `position` or CID is merged on the node")
	timeout := command.Flags().Duration("timeout", 10*time.Second, "limit on the wait of --after")
	return func() []client.Option {
		if *after == "" {
			return nil
		}
		return []client.Option{client.WithAfter(dagkv.BlockID(*after)), client.WithTimeout(*timeout)}
	}
}

func addRawFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("raw", false, "give documents as they are stored: with their stamps, and without merging concurrent patches")
}

// addScanFlags adds the flags that select keys. The prefix may also be the first argument.
func addScanFlags(command *cobra.Command) func(arguments []string) dagkv.ScanOptions {
	var selection dagkv.ScanOptions
	command.Flags().StringVar(&selection.Prefix, "prefix", "", "select the keys that start with this `prefix`")
	command.Flags().StringVar(&selection.StartAfter, "start-after", "", "select the keys that sort after this `key`")
	command.Flags().StringVar(&selection.End, "end", "", "select the keys that sort before this `key`")
	command.Flags().BoolVar(&selection.Reverse, "reverse", false, "list the keys in descending order")
	command.Flags().IntVar(&selection.Limit, "limit", 0, "maximum record `count`; 0 is unlimited")
	return func(arguments []string) dagkv.ScanOptions {
		selection.Prefix = getArgument(arguments, 0, selection.Prefix)
		return selection
	}
}

func getArgument(arguments []string, index int, defaultValue string) string {
	if index < len(arguments) {
		return arguments[index]
	}
	return defaultValue
}

// writeFlags are the flags of put, patch, delete and batch.
type writeFlags struct {
	wait    string
	timeout time.Duration
	isBatch bool
}

func addWriteFlags(command *cobra.Command) *writeFlags {
	flags := &writeFlags{isBatch: command.Name() == "batch"}
	command.Flags().Func("wait", "with the value `relay`, also wait until a relay has saved the write", func(value string) error {
		if value == "" {
			return errors.New("it is empty; the only value is relay")
		}
		flags.wait = value
		return nil
	})
	command.Flags().DurationVar(&flags.timeout, "timeout", 0, "limit on the wait of --wait; 0 is unlimited")
	return flags
}

func (f *writeFlags) applyOperations(ctx context.Context, session *session, operations ...dagkv.Operation) error {
	return f.runWrite(session, func(options ...client.Option) (dagkv.WriteResult, error) {
		return session.Apply(ctx, operations, options...)
	})
}

// runWrite calls write with the options of the flags, and prints its result.
func (f *writeFlags) runWrite(session *session, write func(...client.Option) (dagkv.WriteResult, error)) error {
	var options []client.Option
	switch f.wait {
	case "":
	case "relay":
		options = append(options, client.WithRelayWait())
	default:
		return fmt.Errorf("--wait %q is not supported; the only value is relay", f.wait)
	}
	if f.timeout != 0 {
		options = append(options, client.WithTimeout(f.timeout))
	}
	result, err := write(options...)
	if isOutcomeUnknown(err) {
		return fmt.Errorf("%w; the write may have been saved", err)
	}
	if err != nil {
		return err
	}
	return session.output.printResult(protocol.NewWriteResponse(result, f.isBatch), "version %s\nblock   %s\nposition %s", result.Version, result.Block, result.Position)
}

// isOutcomeUnknown reports a request that got no response from the node.
func isOutcomeUnknown(err error) bool {
	_, ok := errors.AsType[*url.Error](err)
	return ok
}

// addVersionConditions adds --if-version and --if-versions. An empty value is an
// error, because an unset shell variable would otherwise make the write unconditional.
func addVersionConditions(command *cobra.Command, operation *dagkv.Operation) {
	command.Flags().Func("if-version", "write only if the key is at this `version` on the node", func(version string) error {
		if version == "" {
			return errors.New("the version is empty")
		}
		operation.IfVersion = dagkv.Version(version)
		return nil
	})
	command.Flags().Func("if-versions", "write only if the live versions are exactly this comma-separated `list`", func(list string) error {
		for version := range strings.SplitSeq(list, ",") {
			if version = strings.TrimSpace(version); version == "" {
				return errors.New("a version is empty")
			}
			operation.IfVersions = append(operation.IfVersions, dagkv.Version(version))
		}
		return nil
	})
}

func addOutputFlag(command *cobra.Command) *string {
	return command.Flags().String("out", standardStream, "output `file`, instead of the argument")
}

// The values of --format.
const (
	formatJSONLines = "jsonl"
	formatCAR       = "car"
)

func addFormatFlag(command *cobra.Command, otherFormats ...string) *string {
	format, formats := formatJSONLines, append([]string{formatJSONLines, formatCAR}, otherFormats...)
	command.Flags().Func("format", "file `format`, one of "+strings.Join(formats, ", ")+"; jsonl has values (default), and car has history", func(value string) error {
		if format = value; !slices.Contains(formats, format) {
			return fmt.Errorf("expected %s", strings.Join(formats, " or "))
		}
		return nil
	})
	return &format
}
