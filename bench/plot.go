package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"html"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"
)

// The layout of a plot, in pixels.
const (
	labelWidth = 150
	barWidth   = 440
	rowHeight  = 20
)

func newPlotCommand() *cobra.Command {
	return &cobra.Command{
		Use: "plot", Short: `Draw the JSON lines of "compare" on standard input as an SVG bar chart`, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var runs []result
			for decoder := json.NewDecoder(command.InOrStdin()); decoder.More(); {
				runs = append(runs, result{})
				if err := decoder.Decode(&runs[len(runs)-1]); err != nil {
					return err
				}
			}
			if len(runs) == 0 {
				return errors.New("standard input has no runs")
			}
			writePlot(command.OutOrStdout(), runs)
			return nil
		},
	}
}

// groupRuns keeps the order in which the names first appear.
func groupRuns(runs []result, getName func(*result) string) (groups [][]result) {
	for _, run := range runs {
		index := slices.IndexFunc(groups, func(group []result) bool { return getName(&group[0]) == getName(&run) })
		if index < 0 {
			index, groups = len(groups), append(groups, nil)
		}
		groups[index] = append(groups[index], run)
	}
	return groups
}

// writePlot draws each case on its own scale. A bar is the median rate, and its line the range.
func writePlot(output io.Writer, runs []result) {
	getCaseName := func(run *result) string {
		return fmt.Sprintf("%s, %s, %d writes", run.Link, run.Spec.Shape, run.Spec.WriteCount)
	}
	compareRates := func(a, b result) int { return cmp.Compare(a.computeRate(), b.computeRate()) }
	var body strings.Builder
	y := 0
	for _, caseRuns := range groupRuns(runs, getCaseName) {
		fastest := slices.MaxFunc(caseRuns, compareRates)
		scale := barWidth / fastest.computeRate()
		y += rowHeight * 3 / 2
		fmt.Fprintf(&body, "<text x='10' y='%d' font-weight='bold'>%s</text>\n", y, html.EscapeString(getCaseName(&fastest)))
		for _, repeats := range groupRuns(caseRuns, func(run *result) string { return run.System }) {
			slices.SortFunc(repeats, compareRates)
			low, median, high := repeats[0].computeRate(), repeats[(len(repeats)-1)/2].computeRate(), repeats[len(repeats)-1].computeRate()
			color := "#aab"
			if strings.HasPrefix(repeats[0].System, "dagkv") {
				color = "#27b"
			}
			y += rowHeight
			fmt.Fprintf(&body, "<text x='%d' y='%d' text-anchor='end'>%s</text>", labelWidth-8, y, html.EscapeString(repeats[0].System))
			fmt.Fprintf(&body, "<rect x='%d' y='%d' width='%.0f' height='14' fill='%s'/>", labelWidth, y-11, median*scale, color)
			fmt.Fprintf(&body, "<path d='M%.0f %dH%.0f' stroke='#000'/>", labelWidth+low*scale, y-4, labelWidth+high*scale)
			fmt.Fprintf(&body, "<text x='%.0f' y='%d'>%.1fk writes/s</text>\n", labelWidth+high*scale+6, y, median/1000)
		}
	}
	fmt.Fprintf(output, "<svg xmlns='http://www.w3.org/2000/svg' width='%d' height='%d' font-family='sans-serif' font-size='13'>\n",
		labelWidth+barWidth+120, y+rowHeight)
	fmt.Fprintf(output, "<rect width='100%%' height='100%%' fill='#fff'/>\n%s</svg>\n", body.String())
}
