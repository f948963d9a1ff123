package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
)

// The demo keeps these files beside each node's data directory.
const (
	demoLogSuffix = ".log"
	// demoDownSuffix names the marker that keeps a node down. Only the demo starts processes, so that it can stop them all.
	demoDownSuffix = ".down"
)

func newDemoKillCommand() *cobra.Command {
	return newDemoNodeCommand("kill", "Kill nodes of a running demo, given their data directories", createDownMarker)
}

func newDemoStartCommand() *cobra.Command {
	return newDemoNodeCommand("start", "Restart killed nodes of a running demo, given their data directories", func(dataDirectory string) error {
		err := os.Remove(dataDirectory + demoDownSuffix)
		if errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("the demo has not reported %s as down", filepath.Base(dataDirectory))
		}
		return err
	})
}

func newDemoNodeCommand(name, description string, apply func(dataDirectory string) error) *cobra.Command {
	return &cobra.Command{
		Use:   name + " DIR...",
		Short: description,
		Args:  requireArguments(1, maxDemoRelays+maxDemoTablets),
		RunE: func(_ *cobra.Command, arguments []string) error {
			for _, argument := range arguments {
				dataDirectory, err := filepath.Abs(argument)
				if err != nil {
					return err
				}
				if _, err := os.Stat(dataDirectory + demoLogSuffix); err != nil {
					return fmt.Errorf("%s is not the data directory of a demo's node: %w", argument, err)
				}
				if err := apply(dataDirectory); err != nil {
					return err
				}
			}
			return nil
		},
	}
}

func createDownMarker(dataDirectory string) error {
	return os.WriteFile(dataDirectory+demoDownSuffix, nil, 0o600)
}

// superviseNodes makes each node's process agree with its marker. A node that exits gets a marker, and so stays down.
func (f *demoFleet) superviseNodes() error {
	for _, node := range f.nodes {
		dataDirectory := node.Config.DataDirectory
		_, err := os.Stat(dataDirectory + demoDownSuffix)
		hasMarker := err == nil
		switch {
		case node.isDown && !hasMarker:
			if err := node.Start(); err != nil {
				return err
			}
			node.isDown = false
			fmt.Fprintf(f.output, "%s is restarting.\n", node.name)
		case !node.isDown && (hasMarker || !node.IsRunning()):
			node.Kill()
			if err := createDownMarker(dataDirectory); err != nil {
				return err
			}
			node.isDown = true
			cause := "stopped"
			if err := node.Process().Wait(); err != nil {
				cause = err.Error()
			}
			fmt.Fprintf(f.output, "%s is down (%s; see %s). To restart it: dagkv demo start \"%s\"\n", node.name, cause, node.Config.LogFile, dataDirectory)
		}
	}
	return nil
}
