package main

import (
	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
)

// pictures are in docs, and their results in docs/results.
var pictures = []struct {
	file, results string
	draw          func(from, to string) error
}{
	{"wait-against-load.svg", "one-machine.jsonl", drawLoad},
	{"wait-through-failover.svg", "failover.json", drawFailover},
}

// waits are quantiles of the wait, as tollgate bench writes them.
type waits struct {
	P50  float64 `json:"p50_ms"`
	P99  float64 `json:"p99_ms"`
	P999 float64 `json:"p999_ms"`
}

// newPlot returns an empty plot with the wait on a logarithmic axis that ends at topMS.
func newPlot(title, xLabel string, topMS float64) *plot.Plot {
	p := plot.New()
	p.Title.Text = title
	p.X.Label.Text = xLabel
	p.Y.Label.Text = "wait, ms"
	p.Y.Scale = plot.LogScale{}
	p.Y.Tick.Marker = plot.LogTicks{Prec: -1}
	p.Y.Min = 10
	p.Y.Max = topMS
	p.Legend.Top, p.Legend.Left = true, true
	p.Add(plotter.NewGrid())
	return p
}

// addLine draws one named series. Colours and dashes are numbered from zero.
func addLine(p *plot.Plot, name string, points plotter.XYs, colour, dashes int) error {
	line, dots, err := plotter.NewLinePoints(points)
	if err != nil {
		return err
	}
	line.Color = plotutil.DarkColors[colour]
	line.Dashes = plotutil.Dashes(dashes)
	line.Width = 1.5
	dots.Color = line.Color
	dots.Shape = draw.CircleGlyph{}
	dots.Radius = 2
	p.Add(line, dots)
	p.Legend.Add(name, line)
	return nil
}

func save(p *plot.Plot, file string) error { return p.Save(8*vg.Inch, 4*vg.Inch, file) }
