package main

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/testkit/nodeprocess"
)

// fleetDefects are the defects that a scenario of real processes detects.
var fleetDefects = []defect.Name{defect.MergeAboveGap, defect.NoFsync, defect.NoWait, defect.RacyCondition, defect.RefetchAfterCut}

func newBuildBrokenCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "build-broken DEFECT OUTPUT_FILE",
		Short: "Build dagkv with a deliberate defect; run it in the root of the repository",
		Long:  fmt.Sprintf("DEFECT is one of %q.", fleetDefects),
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			if !slices.Contains(fleetDefects, defect.Name(arguments[0])) {
				return fmt.Errorf("unknown defect %q, expected one of %q", arguments[0], fleetDefects)
			}
			return nodeprocess.RunCommand(command.Context(), "go", "build", "-tags", "defects",
				"-ldflags", "-X github.com/norvane/dagkv/internal/defect.enabledName="+arguments[0], "-o", arguments[1], "./cmd/dagkv")
		},
	}
}
