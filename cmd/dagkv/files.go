package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/identity"
)

// standardStream is the file name of standard input or output.
const standardStream = "-"

// readInput passes the file at path to consume, and closes it.
func readInput(ctx context.Context, path string, consume func(input io.Reader, sizeBytes int64) error) error {
	file := os.Stdin
	if path != standardStream {
		var err error
		if file, err = os.Open(path); err != nil {
			return err
		}
		defer file.Close()
	}
	info, err := file.Stat()
	switch {
	case err != nil:
		return err
	case info.IsDir():
		return fmt.Errorf("%s is a directory", path)
	case info.Mode().IsRegular():
		return consume(contextReader{ctx, file}, info.Size())
	}
	// A read of a terminal or pipe cannot be interrupted, so a signal would not end the command.
	reader := copyToPipe(ctx, file)
	defer reader.Close()
	return consume(reader, -1)
}

// copyToPipe returns a reader of input whose Read ends with ctx or with its Close, even while input is idle.
func copyToPipe(ctx context.Context, input io.Reader) *io.PipeReader {
	reader, writer := io.Pipe()
	unregister := context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
	go func() {
		defer unregister()
		_, err := io.Copy(writer, input)
		writer.CloseWithError(err)
	}()
	return reader
}

// contextReader fails once ctx ends.
type contextReader struct {
	ctx   context.Context
	input io.Reader
}

func (r contextReader) Read(buffer []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.input.Read(buffer)
}

// readInputWithProgress is readInput with a progress bar.
func readInputWithProgress(ctx context.Context, path, description string, consume func(io.Reader) error) error {
	return readInput(ctx, path, func(input io.Reader, sizeBytes int64) error {
		bar := newProgressBar(description, sizeBytes, true)
		defer clearProgressBar(bar)
		return consume(io.TeeReader(input, &progressWriter{bar: bar}))
	})
}

// saveOutput is writeOutput with progress. It reports the result unless standard output has the data.
func saveOutput(results *printer, path string, produce func(io.Writer) error) error {
	progress := &progressWriter{bar: newProgressBar("saving", -1, true)}
	err := writeOutput(path, func(output io.Writer) error { return produce(io.MultiWriter(output, progress)) })
	clearProgressBar(progress.bar)
	if err != nil || isStandardOutput(path) {
		return err
	}
	return results.printResult(struct {
		File  string `json:"file"`
		Bytes int64  `json:"bytes"`
	}{path, progress.byteCount}, "saved %d bytes in %s", progress.byteCount, path)
}

// isStandardOutput also recognizes paths such as /dev/stdout.
func isStandardOutput(path string) bool {
	info, err := os.Stat(path)
	outputInfo, outputError := os.Stdout.Stat()
	return path == standardStream || err == nil && outputError == nil && os.SameFile(info, outputInfo)
}

// writeOutput passes produce a writer for path. A regular file gets its name,
// with mode 0600, only once it is complete and synced.
func writeOutput(path string, produce func(io.Writer) error) error {
	if isStandardOutput(path) {
		if isTerminal(os.Stdout) {
			return errors.New("standard output is a terminal; name an output file, or redirect it")
		}
		return produce(os.Stdout)
	}
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		// A rename would replace the device or pipe itself.
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		return errors.Join(produce(file), file.Close())
	}
	if err := checkOutputFile(path); err != nil {
		return err
	}
	return fileutil.Publish(path, produce)
}

// checkOutputFile takes a path that is absent or a regular file.
func checkOutputFile(path string) error {
	switch {
	case path == "":
		return errors.New("the name of the output file is empty")
	case identity.IsAuthorityFile(path):
		return fmt.Errorf("%s holds the key of a fleet CA; choose another output file", path)
	}
	return nil
}
