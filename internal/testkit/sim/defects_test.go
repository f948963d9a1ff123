package sim

import (
	"bufio"
	"context"
	"flag"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/norvane/dagkv/internal/testkit/defect"
)

var buildsDefects = flag.Bool("defects", false, "run TestChecksDetectDefects")

// violationByDefect has a pattern for the check that each defect must fail. Other checks may fail too.
var violationByDefect = map[string]string{
	"merge-above-gap":          `I1.* has merged \d+ blocks`,
	"supersede-winner-only":    `I1: .* it has versions`,
	"trust-clock":              `.* fails a write`,
	"link-one-head":            `.* does not link all that was visible`,
	"no-payload-checksum":      `I1: .* key`,
	"unlisted-missing-block":   `I2: `,
	"no-checkpoint":            `I3: `,
	"no-fsync":                 `I4: .* has shown and then lost`,
	"confirm-before-merge":     `I4: .* as replicated`,
	"no-duplicate-check":       `I1(, I5)?: .* has (a )?merged`,
	"refetch-after-cut":        `I5: `,
	"unfragmented-pack":        `I6: .* sends a frame`,
	"unbounded-pack-cache":     `I6: store.packCache`,
	"unbounded-live-packs":     `I6: syncer.livePacks`,
	"unbounded-window":         `I6: the data in flight`,
	"leaked-send-times":        `I6: syncer.flowControl.inFlight`,
	"drop-packs-during-gap":    `.*I7: `,
	"restart-large-block":      `I8: `,
	"snapshot-with-one-holder": `pruning: `,
	"no-gap-retry":             `.*no convergence`,
	"refetch-staged-heads":     `.*an idle link carries`,
	"serve-without-contact":    `readiness: .* before it has caught up with a peer`,
	"serve-after-one-peer":     `readiness: .* at first contact`,
	"recover-after-restart":    `readiness: .* after a normal restart`,
	"no-barrier":               `barrier: `,
	"prune-with-one-holder":    `pruning: `,
}

func TestChecksDetectDefects(t *testing.T) {
	if !*buildsDefects {
		t.Skip("needs -defects, since it compiles the simulator once per defect")
	}
	for name, pattern := range violationByDefect {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			binary := filepath.Join(t.TempDir(), "sim.test")
			if err := defect.ByName[name].RunGo(t.Context(), "../../..", "test", "-c", "-vet=off", "-o", binary, "./internal/testkit/sim"); err != nil {
				t.Fatal(err)
			}
			requireViolation(t, binary, regexp.MustCompile(`seed \d+: at \S+: `+pattern))
		})
	}
}

// requireViolation runs the seeds of CI in binary until one fails as expected.
func requireViolation(t *testing.T, binary string, expected *regexp.Regexp) {
	ctx, cancel := context.WithCancel(t.Context())
	command := exec.CommandContext(ctx, binary, "-test.run", "^TestSeeds$", "-test.v", "-test.parallel", "1", "-seeds", "1-400")
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	defer func() {
		cancel()
		_ = command.Wait() // It has failed or was killed.
	}()
	if err != nil {
		t.Fatal(err)
	}
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if expected.Match(lines.Bytes()) {
			t.Logf("%.200s", lines.Bytes())
			return
		}
	}
	t.Errorf("no seed failed with %q", expected)
}
