package main

import (
	"bufio"
	"fmt"
	"io"
	"iter"
	"os"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

const outputBufferBytes = 256 << 10

// printer writes results as text or JSON. Its methods return the first error of the underlying file.
type printer struct {
	*bufio.Writer
	asJSON, isTerminal bool
	line               []byte
}

func newPrinter(file *os.File, asJSON bool) *printer {
	return &printer{Writer: bufio.NewWriterSize(file, outputBufferBytes), asJSON: asJSON, isTerminal: isTerminal(file)}
}

func isTerminal(file *os.File) bool { return term.IsTerminal(int(file.Fd())) }

// printWarning writes one line to standard error.
func printWarning(format string, arguments ...any) {
	fmt.Fprintln(os.Stderr, "dagkv:", escapeText(fmt.Sprintf(format, arguments...)))
}

// printResult prints body as JSON, or else the formatted text.
func (p *printer) printResult(body any, format string, arguments ...any) error {
	if p.asJSON {
		return p.printJSON(body)
	}
	_, err := fmt.Fprintln(p, escapeMultilineText(fmt.Sprintf(format, arguments...)))
	return err
}

func (p *printer) printJSON(body any) error {
	line, err := protocol.Marshal(body)
	if err != nil {
		return err
	}
	return p.printJSONLine(line)
}

func printJSONLines[Line any](p *printer, lines []Line) error {
	for _, line := range lines {
		if err := p.printJSON(line); err != nil {
			return err
		}
	}
	return nil
}

// printJSONLine escapes for a terminal what JSON allows raw, such as C1 controls. The result is equivalent JSON.
func (p *printer) printJSONLine(line []byte) error {
	if p.isTerminal {
		line = appendEscaped(nil, line, true)
	}
	_, err := p.Write(line)
	return err
}

// printRecord prints one line: JSON, or the escaped key and value with a tab between them.
func (p *printer) printRecord(record dagkv.Record) error {
	if p.asJSON {
		p.line = append(protocol.AppendRecord(p.line[:0], record), '\n')
		return p.printJSONLine(p.line)
	}
	p.line = append(appendEscaped(p.line[:0], []byte(record.Key), false), '\t')
	if record.Deleted {
		p.line = append(p.line, "(deleted)"...)
	}
	p.line = append(appendEscaped(p.line, record.Value, false), '\n')
	_, err := p.Write(p.line)
	return err
}

// printDocument is printRecord for a document, whose value is a nested object in JSON.
func (p *printer) printDocument(document dagkv.Document) error {
	if !p.asJSON {
		return p.printRecord(dagkv.Record{Key: document.Key, Value: document.Value})
	}
	p.line = append(protocol.StreamDocument(p.line[:0], document, protocol.KeepBuffer), '\n')
	return p.printJSONLine(p.line)
}

func (p *printer) printRecords(records iter.Seq2[dagkv.Record, error]) error {
	for record, err := range records {
		if err == nil {
			err = p.printRecord(record)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// escapeText makes users' text one line that cannot control a terminal.
func escapeText(text string) string { return string(appendEscaped(nil, []byte(text), false)) }

// escapeMultilineText is escapeText that preserves newlines and tabs.
func escapeMultilineText(text string) string { return string(appendEscaped(nil, []byte(text), true)) }

// appendEscaped appends text with escapes for invalid UTF-8, control characters and bidirectional overrides.
func appendEscaped(buffer, text []byte, preserveLayout bool) []byte {
	start := 0
	for i := 0; i < len(text); {
		if text[i] >= ' ' && text[i] <= '~' {
			i++
			continue
		}
		character, size := utf8.DecodeRune(text[i:])
		var escape string
		switch {
		case preserveLayout && (character == '\n' || character == '\t'):
		case character == '\n':
			escape = `\n`
		case character == '\t':
			escape = `\t`
		case character == utf8.RuneError && size == 1:
			const digits = "0123456789abcdef"
			buffer = append(append(buffer, text[start:i]...), '\\', 'x', digits[text[i]>>4], digits[text[i]&15])
			start = i + 1
		case unicode.In(character, unicode.Cc, unicode.Bidi_Control, unicode.Zl, unicode.Zp):
			escape = fmt.Sprintf(`\u%04x`, character)
		}
		if escape != "" {
			buffer = append(append(buffer, text[start:i]...), escape...)
			start = i + size
		}
		i += size
	}
	return append(buffer, text[start:]...)
}

// newProgressBar draws on standard error when that is a terminal. A negative total means unknown.
func newProgressBar(description string, total int64, countsBytes bool) *progressbar.ProgressBar {
	if total == 0 {
		total = -1
	}
	return startProgressBar(description, total, progressbar.OptionShowBytes(countsBytes), progressbar.OptionShowCount())
}

// newSpinner shows only the elapsed time, for work that reports no progress.
func newSpinner(description string) *progressbar.ProgressBar {
	return startProgressBar(description, -1)
}

func startProgressBar(description string, total int64, options ...progressbar.Option) *progressbar.ProgressBar {
	output := io.Discard
	if isTerminal(os.Stderr) {
		output = os.Stderr
	}
	return progressbar.NewOptions64(total, append(options,
		progressbar.OptionSetWriter(output),
		progressbar.OptionSetVisibility(output != io.Discard),
		progressbar.OptionSetDescription(description),
		progressbar.OptionSetWidth(20),
		progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionSetRenderBlankState(true), // A spinner turns only after its first rendering.
		progressbar.OptionClearOnFinish(),
	)...)
}

// clearProgressBar ignores errors, because progress is not a result.
func clearProgressBar(bar *progressbar.ProgressBar) { _ = bar.Finish() }

// progressWriter counts bytes on a bar, and never fails: a file may grow past the bar's total.
type progressWriter struct {
	bar       *progressbar.ProgressBar
	byteCount int64
}

func (w *progressWriter) Write(data []byte) (int, error) {
	w.byteCount += int64(len(data))
	_ = w.bar.Add(len(data))
	return len(data), nil
}
