package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/ops/cut"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
)

// withCut runs a command on a new cut. Only taking the cut is bound by --timeout.
func withCut(cmd *cobra.Command, do func(*run, *cut.Cut) error) *cobra.Command {
	return configured(cmd, func(r *run) error {
		listed, _ := r.addresses() // those that were given may be only doors; if it fails, so does taking the cut
		c, err := cut.Take(r.ctx, distinct(slices.Concat(r.config.Servers, listed)), r.config.TLS)
		if err != nil {
			return err
		}
		defer c.Close()
		defer showProgress(c, cmd.ErrOrStderr())()
		return do(r, c)
	})
}

// showProgress prints how far each shard has come, every few seconds until it is stopped.
func showProgress(c *cut.Cut, w io.Writer) (stop func()) {
	var mu sync.Mutex
	states := make([]string, c.Topology.Shards())
	c.Progress = func(shard domain.ShardID, state string) {
		mu.Lock()
		defer mu.Unlock()
		states[shard] = state
	}
	began, ticks, done := time.Now(), time.Tick(5*time.Second), make(chan struct{})
	go func() {
		for {
			select {
			case <-done:
				return
			case <-ticks:
			}
			mu.Lock()
			latest := slices.Clone(states)
			mu.Unlock()
			for shard, state := range latest {
				fmt.Fprintf(w, "%v: shard %d: %s\n", time.Since(began).Round(time.Second), shard, cmp.Or(state, "starting"))
			}
		}
	}()
	return func() { done <- struct{}{} }
}

func auditCommand() *cobra.Command {
	var full bool
	cmd := withCut(&cobra.Command{
		Use:   "audit",
		Short: "Check that money is conserved, and that shards and replicas agree",
		Long: `Check that money is conserved, that each balance is its opening balance plus its postings,
that shards agree on every outcome, and that replicas agree.

It reads the live state, which has a tally of each sealed segment. With --full, every replica also
reads all its segments and computes their hashes again, which proves that no sealed row was changed,
and every copy in the archive is read.

Payments go on meanwhile: each server reads its part of one consistent picture, slowly.
The exit code is 1 if it cannot begin or anything differs, and 4 if nothing does but a server or a copy in the archive could not be read.`,
		Example: "  tollgate audit\n  tollgate audit --full",
		Args:    cobra.NoArgs,
	}, func(r *run, c *cut.Cut) error {
		audit := c.Audit
		if full {
			audit = c.AuditFully
		}
		report := audit(r.cmd.Context())
		switch err := r.print(report, func(w io.Writer) { _, _ = io.WriteString(w, report.String()) }); {
		case len(report.Differences) > 0:
			return exit{exitFailed, errors.New("the audit found differences: see docs/deployment.md for what to do")}
		case len(report.Archive) > 0:
			return exit{exitUnknown, errors.New("the archive has bad copies, which the servers replace if they can: see tollgate status, and audit again")}
		case report.Passed():
			return err
		}
		return exit{exitUnknown, errors.New("the audit is not complete: see tollgate status, and audit again")}
	})
	cmd.Flags().BoolVar(&full, "full", false, "read all of history too")
	return cmd
}

func backupCommand() *cobra.Command {
	var recipients []string
	cmd := withCut(&cobra.Command{
		Use:   "backup PLACE",
		Short: "Copy the whole cluster to a folder or a bucket, while it runs",
		Long: `Copy one consistent picture of the whole cluster to a folder or a bucket, while payments go on.
It has every payment that was known to be committed when the command began.

If the folder holds an earlier backup of the cluster, the new one takes its place, and only the
live state and the new segments of history are copied. Until that is done, the earlier one stays whole.

A bucket keeps its earlier backups too, and they share their history. A cluster whose file names a
place for backups takes them by itself, and ships its logs there, so it does not need this command.

To start a new cluster from it, use tollgate init --restore. To rehearse that, use tollgate up --restore.`,
		Example: "  tollgate backup /backups/monday\n  tollgate backup 's3://ledger/backups?region=eu-west-1'\n  tollgate backup verify /backups/monday",
		Args:    cobra.ExactArgs(1),
	}, func(r *run, c *cut.Cut) error {
		if backup.IsPlace(r.args[0]) {
			return r.backUpToPlace(c, recipients)
		}
		m, err := c.BackUp(r.cmd.Context(), r.args[0], recipients...)
		if err != nil {
			return err
		}
		if m.Generation > domain.LastSpareGeneration {
			r.note("the cluster is at generation %d of %d, and each restore needs a later one", m.Generation, domain.MaxGeneration)
		}
		return r.say(m, "Backup %s is in %s, %s: %d shards, %.1f MB.", m.ID, r.args[0], secrecy(len(m.Recipients) > 0), len(m.Shards), float64(m.Bytes())/1e6)
	})
	cmd.Flags().StringSliceVar(&recipients, "encrypt-to", nil, "public `keys` of age, any of whose secret keys can then decrypt the backup")
	cmd.AddCommand(verifyCommand())
	return cmd
}

func (r *run) backUpToPlace(c *cut.Cut, recipients []string) error {
	place, err := backup.OpenPlace(r.args[0])
	if err != nil {
		return err
	}
	s, err := c.BackUpTo(r.cmd.Context(), place, recipients...)
	if err != nil {
		return err
	}
	return r.say(s, "A backup of cluster %s is in %s, %s: %d shards, %.1f MB.", s.Cluster, place, secrecy(s.Encrypted), s.Shards, float64(s.Bytes)/1e6)
}

func secrecy(encrypted bool) string {
	if !encrypted {
		return "not encrypted"
	}
	return "encrypted"
}

func verifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "verify PLACE",
		Short:   "Check a backup against its checksums",
		Long:    "Check a backup against its checksums. In a bucket, or a cluster's own place for backups, check every backup and every log.",
		Example: "  tollgate backup verify /backups/monday",
		Args:    cobra.ExactArgs(1),
	}
	p := addPrinter(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		if backup.IsPlace(args[0]) {
			err := verifyPlace(cmd.Context(), p, args[0])
			p.printError(err)
			return err
		}
		m, err := backup.Verify(args[0])
		p.printError(err)
		if err != nil {
			return err
		}
		return p.say(m, "Backup %s is whole: %d shards of cluster %s, taken at %s. It is %s.", m.ID, len(m.Shards), m.Cluster, timestamp(m.Taken), secrecy(len(m.Recipients) > 0))
	}
	return cmd
}

func verifyPlace(ctx context.Context, p *printer, address string) error {
	place, err := backup.OpenPlace(address)
	if err != nil {
		return err
	}
	sound, err := place.Check(ctx)
	for _, s := range sound {
		keys := secrecy(s.Encrypted)
		if s.InTheClear > 0 {
			keys = fmt.Sprintf("partly encrypted: %d objects in the place are in the clear", s.InTheClear)
		}
		holes := ""
		for _, h := range s.Holes {
			holes += fmt.Sprintf("\nShard %d lacks logs from %s until its backup of %s, so no restore can go to a time between.", h.Shard, timestamp(h.From), timestamp(h.To))
		}
		err = errors.Join(err, p.say(s, "Cluster %s, of generation %d, can be restored to %s: %d shards, %.1f MB, %s.%s",
			s.Cluster, s.Generation, timestamp(s.Time), s.Shards, float64(s.Bytes)/1e6, keys, holes))
	}
	return err
}

func closeGapCommand() *cobra.Command {
	return connected(&cobra.Command{
		Use:   "close-gap",
		Short: "End the wait in which members propose the payments that a restore lost",
		Long: `A restored cluster lacks the payments that came after its backup. Members may propose those again
under the same ids, however long that takes them, and until then the cluster seals no history.

Run this when they have. One window later, an id of that time which is still absent can start
no payment, and is answered "lost". That cannot be undone.`,
		Example: "  tollgate close-gap",
		Args:    cobra.NoArgs,
	}, func(r *run) error {
		if err := r.CloseGap(r.ctx); err != nil {
			return err
		}
		return r.say(struct{}{}, "The gap is closed. One window from now, its absent ids are lost.")
	})
}
