package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"gonum.org/v1/plot/plotter"
)

// drawFailover draws each second's wait from a file of tollgate bench --results, with fault_at_s added.
func drawFailover(from, to string) error {
	text, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	var result struct {
		FaultAt float64 `json:"fault_at_s"`
		Seconds []struct {
			Second float64
			waits
		}
	}
	if err := json.Unmarshal(text, &result); err != nil {
		return fmt.Errorf("%s: %w", from, err)
	}
	var p50, p99, p999 plotter.XYs
	for _, s := range result.Seconds {
		middle := s.Second + 0.5 - result.FaultAt
		p50 = append(p50, plotter.XY{X: middle, Y: s.P50})
		p99 = append(p99, plotter.XY{X: middle, Y: s.P99})
		p999 = append(p999, plotter.XY{X: middle, Y: s.P999})
	}
	p := newPlot("The busiest leader loses power: 48 machines, 40,000 payments a second", "when the payment was due, in seconds from the fault", 5000)
	if err := errors.Join(addLine(p, "p99.9", p999, 0, 0), addLine(p, "p99", p99, 1, 0), addLine(p, "p50", p50, 2, 0)); err != nil {
		return err
	}
	return save(p, to)
}
