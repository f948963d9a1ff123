package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv/internal/testkit/defect"
)

func newBuildBrokenCommand() *cobra.Command {
	names := strings.Join(slices.Sorted(maps.Keys(defect.ByName)), ", ")
	return &cobra.Command{
		Use:   "build-broken DEFECT OUTPUT_FILE",
		Short: "Build dagkv with a deliberate defect; run it in the root of the repository",
		Long:  "DEFECT is one of " + names + ".",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			selected, isKnown := defect.ByName[arguments[0]]
			if !isKnown {
				return fmt.Errorf("unknown defect %q, expected one of %s", arguments[0], names)
			}
			return selected.RunGo(command.Context(), ".", "build", "-o", arguments[1], "./cmd/dagkv")
		},
	}
}
