package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/client"
)

func newPutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "put KEY [VALUE]",
		Short: "Write a value",
		Long:  "Write a value: the argument, or else the content of --file or standard input.\nThe exit code is 4 when a condition fails.",
		Args:  requireArguments(1, 2),
	}
	var operation dagkv.Operation
	valueFile := command.Flags().String("file", standardStream, "read the value from this `file`")
	attachmentFile := command.Flags().String("attachment", "", "store this `file` of up to 100 MiB as an attachment; - is standard input")
	command.MarkFlagsMutuallyExclusive("attachment", "file")
	command.Flags().BoolVar(&operation.IfAbsent, "if-absent", false, "write only if the key has no value on the node")
	addVersionConditions(command, &operation)
	flags := addWriteFlags(command)
	return newClientCommand(command, func(ctx context.Context, session *session) (err error) {
		operation.Key = session.arguments[0]
		if command.Flags().Changed("attachment") {
			return putAttachment(ctx, session, flags, operation, *attachmentFile)
		}
		if operation.Value, err = readValueArgument(ctx, command, session.arguments, *valueFile); err != nil {
			return err
		}
		return flags.applyOperations(ctx, session, operation)
	})
}

func putAttachment(ctx context.Context, session *session, flags *writeFlags, operation dagkv.Operation, path string) error {
	if len(session.arguments) > 1 {
		return errors.New("pass either VALUE or --attachment, not both")
	}
	return readInput(ctx, path, func(input io.Reader, sizeBytes int64) error {
		if sizeBytes > dagkv.MaxAttachmentBytes {
			return fmt.Errorf("%w: %s exceeds %d bytes", dagkv.ErrTooLarge, path, dagkv.MaxAttachmentBytes)
		}
		return flags.runWrite(session, func(options ...client.Option) (dagkv.WriteResult, error) {
			return session.ApplyAttachment(ctx, operation, input, options...)
		})
	})
}

// readValueArgument returns the argument after the key, or else the content of the file at path.
func readValueArgument(ctx context.Context, command *cobra.Command, arguments []string, path string) ([]byte, error) {
	switch {
	case len(arguments) == 1:
		return readValueFile(ctx, path)
	case isOnCommandLine(command, "file"):
		return nil, errors.New("pass either VALUE or --file, not both")
	}
	return []byte(arguments[1]), nil
}

func readValueFile(ctx context.Context, path string) (value []byte, err error) {
	err = readInput(ctx, path, func(input io.Reader, _ int64) error {
		value, err = io.ReadAll(io.LimitReader(input, dagkv.MaxValueBytes+1))
		return err
	})
	if len(value) > dagkv.MaxValueBytes {
		return nil, fmt.Errorf("%w: the value exceeds %d bytes", dagkv.ErrTooLarge, dagkv.MaxValueBytes)
	}
	return value, err
}
