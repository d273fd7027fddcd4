package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
)

// A point is one line of a results file. Points that name the same curve are drawn together.
type point struct {
	Curve   string
	Figures struct {
		waits
		Offered float64 `json:"offered_per_s"`
	}
}

// drawLoad draws wait against load.
func drawLoad(from, to string) error {
	curves, err := readCurves(from)
	if err != nil {
		return err
	}
	const topMS = 20_000
	p := newPlot("peak.yaml's mix, with 48 servers and the load on one 32-core machine", "thousands of payments offered a second", topMS)
	for colour, name := range slices.Sorted(maps.Keys(curves)) {
		runs := curves[name]
		slices.SortStableFunc(runs, func(a, b point) int { return cmp.Compare(a.Figures.Offered, b.Figures.Offered) })
		var p50, p99 plotter.XYs
		for _, r := range runs {
			p50 = append(p50, plotter.XY{X: r.Figures.Offered / 1000, Y: r.Figures.P50})
			p99 = append(p99, plotter.XY{X: r.Figures.Offered / 1000, Y: r.Figures.P99})
		}
		if err := errors.Join(addLine(p, name+", p99", p99, colour, 0), addLine(p, name+", p50", p50, colour, 1)); err != nil {
			return err
		}
	}
	var ticks plot.ConstantTicks
	for x := 0.0; x <= p.X.Max; x += 10 {
		ticks = append(ticks, plot.Tick{Value: x, Label: fmt.Sprint(x)})
	}
	p.X.Tick.Marker = ticks
	p.X.Min = 0
	p.Y.Max = topMS // an infinite wait leaves by the top
	return save(p, to)
}

func readCurves(file string) (map[string][]point, error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	curves := map[string][]point{}
	for line := range bytes.Lines(text) {
		var r point
		if err := json.Unmarshal(line, &r); err != nil {
			return nil, fmt.Errorf("%s: %w", file, err)
		}
		if r.Curve != "" {
			curves[r.Curve] = append(curves[r.Curve], r)
		}
	}
	return curves, nil
}
