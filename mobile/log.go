package mobile

import (
	"log/slog"
	"strings"
)

// Logger receives the node's log, for logcat or os_log. Calls do not overlap.
// The node waits for each one, so Log must return quickly and must not call the Node.
type Logger interface {
	// Log gets a level of DEBUG, INFO, WARN or ERROR, and one line of key=value pairs.
	Log(level, line string)
}

// newLogger returns nil, which discards the log, if options has no Logger.
func newLogger(options *Options) *slog.Logger {
	if options.Logger == nil {
		return nil
	}
	handlerOptions := &slog.HandlerOptions{}
	if options.DebugLog {
		handlerOptions.Level = slog.LevelDebug
	}
	return slog.New(slog.NewTextHandler(logWriter{options.Logger}, handlerOptions))
}

// logWriter gets one record per Write from slog.TextHandler, as "time=… level=… msg=…".
type logWriter struct{ logger Logger }

func (w logWriter) Write(record []byte) (int, error) {
	_, afterTime, _ := strings.Cut(string(record), slog.LevelKey+"=")
	level, line, _ := strings.Cut(afterTime, " ")
	w.logger.Log(level, strings.TrimSuffix(line, "\n"))
	return len(record), nil
}
