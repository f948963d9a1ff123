package mobile

import (
	"slices"
	"strings"
	"testing"
	"time"
)

type statusChannel chan *Status

func (c statusChannel) OnStatus(status *Status) { c <- status }

func TestWatchStatusReportsOnlyChanges(t *testing.T) {
	node := openNode(t, true)
	statuses := make(statusChannel, 100)
	mustSucceed(node.WatchStatus(statuses))
	first := <-statuses
	if !first.IsReady || first.HealthCode != "offline" || first.Action == "" {
		t.Fatalf("first status = %+v, expected a ready node that is offline", first)
	}
	time.Sleep(statusInterval * 3 / 2) // An unchanged status would be reported meanwhile.
	mustSucceed(node.Put("key", nil))
	if second := <-statuses; second.UnreplicatedBlocks != first.UnreplicatedBlocks+1 {
		t.Fatalf("second status = %+v, expected one more unreplicated block than %+v", second, first)
	}
	_, err := node.WatchStatus(nil)
	expectErrorCode(t, err, "invalid")
	if err := node.Close(); err != nil {
		t.Fatal(err)
	}
	_, err = node.WatchStatus(statuses)
	expectErrorCode(t, err, "closed")
}

type recordingLogger struct{ lines []string }

func (l *recordingLogger) Log(level, line string) { l.lines = append(l.lines, level+"|"+line) }

func TestLogger(t *testing.T) {
	logger := &recordingLogger{}
	options := newTestOptions(t)
	options.Logger, options.ForceReady = logger, true
	if err := mustSucceed(Open(options)).Close(); err != nil {
		t.Fatal(err)
	}
	if !slices.ContainsFunc(logger.lines, func(line string) bool { return strings.HasPrefix(line, `WARN|msg="force-ready is set`) }) {
		t.Errorf("the log %q lacks the node's warning", logger.lines)
	}

	logger.lines = nil
	newLogger(options).Debug("hidden")
	options.DebugLog = true
	newLogger(options).Debug("shown", "peer", "a\nlevel=ERROR b")
	if expected := []string{`DEBUG|msg=shown peer="a\nlevel=ERROR b"`}; !slices.Equal(logger.lines, expected) {
		t.Errorf("the log is %q, expected %q", logger.lines, expected)
	}
}
