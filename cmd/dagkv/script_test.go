package main

import (
	"context"
	"os"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/norvane/dagkv/client"
)

const scriptTimeout = 2 * time.Minute

func TestMain(m *testing.M) { testscript.Main(m, map[string]func(){"dagkv": main}) }

// TestScripts runs the command as separate processes, from the transcripts in testdata/scripts.
func TestScripts(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("the scripts stop nodes with SIGINT")
	}
	testscript.Run(t, testscript.Params{
		Dir:                 "testdata/scripts",
		RequireExplicitExec: true,
		Deadline:            time.Now().Add(2 * scriptTimeout),
		Setup: func(environment *testscript.Env) error {
			environment.Setenv("DAGKV_MDNS", "false")
			environment.Setenv("DAGKV_LISTEN", "127.0.0.1:0")
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"wait-for-node": waitForNode,
			"wait-for-text": waitForText,
			"save-field":    saveField,
			"check-secret":  checkSecret,
		},
	})
}

func pollUntil(script *testscript.TestScript, description string, isDone func() bool) {
	for deadline := time.Now().Add(scriptTimeout); !isDone(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			script.Fatalf("timeout while waiting for %s", description)
		}
	}
}

// waitForNode DIR waits for the API of the node in DIR, and sets $DIR_api and $DIR_peer.
func waitForNode(script *testscript.TestScript, _ bool, arguments []string) {
	directory := arguments[0]
	pollUntil(script, "the node in "+directory, func() bool {
		endpoint, err := client.ReadEndpoint(script.MkAbs(directory))
		if err != nil {
			return false
		}
		script.Setenv(directory+"_api", endpoint.APIAddress)
		script.Setenv(directory+"_peer", endpoint.PeerAddress)
		node := client.New(endpoint.APIAddress, endpoint.Token)
		defer node.Close()
		_, err = node.Status(context.Background())
		return err == nil
	})
}

// waitForText FILE TEXT waits until FILE contains TEXT.
func waitForText(script *testscript.TestScript, _ bool, arguments []string) {
	pollUntil(script, arguments[1]+" in "+arguments[0], func() bool {
		content, _ := os.ReadFile(script.MkAbs(arguments[0]))
		return strings.Contains(string(content), arguments[1])
	})
}

// saveField NAME sets $NAME to the first JSON string field of that name in the last output.
func saveField(script *testscript.TestScript, _ bool, arguments []string) {
	_, rest, found := strings.Cut(script.ReadFile("stdout"), `"`+arguments[0]+`":"`)
	if !found {
		script.Fatalf("the output has no field %q", arguments[0])
	}
	value, _, _ := strings.Cut(rest, `"`)
	script.Setenv(arguments[0], value)
}

// checkSecret FILE... requires mode 0600.
func checkSecret(script *testscript.TestScript, _ bool, paths []string) {
	for _, path := range paths {
		info, err := os.Stat(script.MkAbs(path))
		script.Check(err)
		if info.Mode().Perm() != 0o600 {
			script.Fatalf("%s has mode %v, expected 0600", path, info.Mode())
		}
	}
}

// TestEveryCommandRunsWithDatasets keeps datasetscopes.txtar complete, so that a new command needs a decision about datasets.
func TestEveryCommandRunsWithDatasets(t *testing.T) {
	script, err := os.ReadFile("testdata/scripts/datasetscopes.txtar")
	if err != nil {
		t.Fatal(err)
	}
	for commands := newRootCommand().Commands(); len(commands) > 0; commands = commands[1:] {
		command := commands[0]
		commands = append(commands, command.Commands()...)
		// The demo starts a fleet of its own, which demo_linux_test.go covers.
		if path := command.CommandPath(); !command.HasSubCommands() && !strings.HasPrefix(path, "dagkv demo") && !regexp.MustCompile(`(?m)^exec `+path+`( |$)`).Match(script) {
			t.Errorf("datasetscopes.txtar does not run %q", path)
		}
	}
}
