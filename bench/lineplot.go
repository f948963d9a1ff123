package main

import (
	"bytes"
	"fmt"
	"html"
	"math"
)

// The layout of one panel of a line plot, in pixels.
const (
	panelWidth, panelHeight = 420, 180
	axisMargin, legendWidth = 50, 190
	maxTickCount            = 5
)

var seriesColors = []string{"#27b", "#c52", "#384"}

type point struct{ x, y float64 }

// series is one line. It has no label if its name is empty.
type series struct {
	name   string
	points []point
}

func (s *series) addPoint(x, y float64) { s.points = append(s.points, point{x, y}) }

type linePanel struct {
	title string
	lines []series
}

// chooseTickInterval returns the least of 1, 2 and 5 times a power of ten that gives at most maxTickCount intervals up to limit.
func chooseTickInterval(limit float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(limit/maxTickCount)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*power*maxTickCount >= limit {
			return factor * power
		}
	}
	return 10 * power
}

// drawLinePlot returns an SVG image of panels, one below the other. All axes start at 0, and each panel needs a positive point.
func drawLinePlot(panels []linePanel, xLabel string) []byte {
	var image bytes.Buffer
	const panelPitch = panelHeight + 3*axisMargin/2
	fmt.Fprintf(&image, "<svg xmlns='http://www.w3.org/2000/svg' width='%d' height='%d' font-family='sans-serif' font-size='13'>\n",
		axisMargin+panelWidth+legendWidth, len(panels)*panelPitch)
	image.WriteString("<rect width='100%' height='100%' fill='#fff'/>\n")
	for index, panel := range panels {
		fmt.Fprintf(&image, "<g transform='translate(%d %d)'>\n", axisMargin, index*panelPitch+rowHeight*2)
		panel.draw(&image, xLabel)
		image.WriteString("</g>\n")
	}
	image.WriteString("</svg>\n")
	return image.Bytes()
}

func (p linePanel) draw(image *bytes.Buffer, xLabel string) {
	var limit point
	for _, line := range p.lines {
		for _, sample := range line.points {
			limit = point{max(limit.x, sample.x), max(limit.y, sample.y)}
		}
	}
	interval := point{chooseTickInterval(limit.x), chooseTickInterval(limit.y)}
	limit.y = math.Ceil(limit.y/interval.y) * interval.y
	project := func(at point) point { return point{at.x / limit.x * panelWidth, (1 - at.y/limit.y) * panelHeight} }
	fmt.Fprintf(image, "<text y='-16' font-weight='bold'>%s</text>\n", html.EscapeString(p.title))
	for y := 0.0; y < limit.y+interval.y/2; y += interval.y {
		at := project(point{0, y})
		fmt.Fprintf(image, "<path d='M0 %.0fH%d' stroke='#ddd'/><text x='-6' y='%.0f' text-anchor='end'>%.4g</text>\n", at.y, panelWidth, at.y+4, y)
	}
	for x := 0.0; x <= limit.x; x += interval.x {
		fmt.Fprintf(image, "<text x='%.0f' y='%d' text-anchor='middle'>%.4g</text>\n", project(point{x, 0}).x, panelHeight+rowHeight, x)
	}
	fmt.Fprintf(image, "<text x='%d' y='%d'>%s</text>\n", panelWidth+rowHeight, panelHeight+rowHeight, html.EscapeString(xLabel))
	for index, line := range p.lines {
		color := seriesColors[index%len(seriesColors)]
		fmt.Fprintf(image, "<polyline fill='none' stroke='%s' stroke-width='2' points='", color)
		for _, sample := range line.points {
			fmt.Fprintf(image, "%.0f,%.0f ", project(sample).x, project(sample).y)
		}
		fmt.Fprintf(image, "'/><text x='%d' y='%d' fill='%s'>%s</text>\n", panelWidth+rowHeight, (index+1)*rowHeight, color, html.EscapeString(line.name))
	}
}
