package main

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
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
	return t, buildTollgate(ctx, t.program)
}

// buildTollgate guides the compiler with the profile that a release does.
func buildTollgate(ctx context.Context, program string) error {
	return runQuietly(exec.CommandContext(ctx, "go", "build", "-C", "..", "-pgo", "cmd/tollgate/release.pgo", "-o", program, "./cmd/tollgate"))
}

func declareTollgate(flags *flag.FlagSet, options *localcluster.Options) {
	flags.DurationVar(&options.Pace, "pace", clusterfile.DefaultPace, "the pace in Tollgate's cluster file")
	flags.Func("tollgate", "the `path` of a tollgate program, instead of building this one", func(path string) (err error) {
		options.Binary, err = filepath.Abs(path)
		return err
	})
}

// startCluster starts one shard of three servers.
func startCluster(ctx context.Context, y *yard, options localcluster.Options) (*localcluster.Cluster, error) {
	if options.Binary == "" {
		options.Binary = y.path("tollgate")
		if err := buildTollgate(ctx, options.Binary); err != nil {
			return nil, err
		}
	}
	cluster, err := localcluster.Start(ctx, options)
	if err != nil {
		return nil, err
	}
	y.onClose(func() { _ = cluster.Close() }) // tidying up
	for _, id := range cluster.Servers() {
		y.servers = append(y.servers, cluster.Pid(id))
	}
	return cluster, nil
}

// dial fills in the servers and a new certificate.
func dial(ctx context.Context, y *yard, cluster *localcluster.Cluster, who identity.Identity, config client.Config) (*client.Client, error) {
	credentials, err := cluster.Authority.Issue(who)
	if err != nil {
		return nil, err
	}
	config.Servers = cluster.Config.ForTerminals()
	config.TLS = credentials.ClientTLS()
	c, err := client.Dial(ctx, config)
	if err == nil {
		y.onClose(c.Close)
	}
	return c, err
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
