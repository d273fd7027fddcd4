package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"

	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
)

// tollgate runs `tollgate bench`, which starts a fresh cluster for each trial.
type tollgate struct{ program, workload string }

func startTollgate(ctx context.Context, y *yard, w *workload.Workload) (system, error) {
	t := tollgate{y.path("tollgate"), y.path("workload.yaml")}
	text, err := w.Text()
	if err != nil {
		return nil, err
	}
	if err := os.WriteFile(t.workload, text, 0o644); err != nil {
		return nil, err
	}
	return t, runQuietly(exec.CommandContext(ctx, "go", "build", "-C", "..", "-o", t.program, "./cmd/tollgate"))
}

func (t tollgate) try(ctx context.Context, rate float64) (trial, error) {
	var progress bytes.Buffer
	cmd := exec.CommandContext(ctx, t.program, "bench", t.workload, "--rate", fmt.Sprint(rate), "--json")
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) } // so that it cleans up
	cmd.Stderr = &progress
	out, err := cmd.Output()
	if err != nil { // a promise broke, or a server crashed; a swamped run is no error
		return trial{}, fmt.Errorf("%s: %w\n%s%s", cmd, err, &progress, out)
	}
	var result trial
	out = bytes.TrimSpace(out)
	err = json.Unmarshal(out[bytes.LastIndexByte(out, '\n')+1:], &result)
	return result, err
}

// audit has nothing left to do: each trial checks its whole history, balances included.
func (tollgate) audit(context.Context) error { return nil }
