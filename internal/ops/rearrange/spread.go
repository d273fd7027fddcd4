package rearrange

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// A Spread shares the shards evenly among the servers that are not Leaving. It keeps
// no state but the cluster file, so one that was cut short goes on when it is begun again.
type Spread struct {
	Servers
	Dir     string // the cluster's folder
	Leaving []domain.MachineID
	// Copy takes the folder's cluster file to every server. It may do nothing, and leave that to the operator.
	Copy func(context.Context) error
	Out  io.Writer
}

const (
	lookEvery = 250 * time.Millisecond
	// tellAfter leaves servers time to read a file that has been copied.
	tellAfter = 3 * time.Second
	// steadyFor outlasts the time in which a new leader reports no witness as missing.
	steadyFor = 2 * time.Second
)

// Plan returns the rounds of moves, and prints them.
func (s *Spread) Plan(ctx context.Context) ([][]clusterfile.Move, error) {
	v := s.survey(ctx)
	failed := slices.DeleteFunc(slices.Clone(s.Leaving), v.sound)
	rounds, err := s.Config.Spread(append(failed, s.Leaving...))
	if err != nil {
		return nil, err
	}
	after, err := s.Config.After(slices.Concat(rounds...)...)
	if err != nil {
		return nil, err
	}
	for i, round := range rounds {
		fmt.Fprintf(s.Out, "Round %d:\n", i+1)
		for _, m := range round {
			fmt.Fprintf(s.Out, "  %s.\n", m)
		}
	}
	if len(rounds) == 0 {
		fmt.Fprintln(s.Out, "Nothing needs to move.")
	}
	var spare []domain.MachineID
	for _, server := range after.Holders() {
		if !after.Holds(server.ID) && !slices.Contains(s.Leaving, server.ID) {
			spare = append(spare, server.ID)
		}
	}
	if spare != nil {
		fmt.Fprintf(s.Out, "Servers %v will be spare: each shard sits on one group of %d servers, in different sites.\n", spare, len(after.MachinesOf(0)))
	}
	return rounds, nil
}

// Run begins each round once the cluster is whole, and returns when it is whole after the last.
func (s *Spread) Run(ctx context.Context, rounds [][]clusterfile.Move) error {
	if err := s.publish(ctx); err != nil { // an earlier run may have stopped before every server had the file
		return err
	}
	for i, round := range rounds {
		began, before := time.Now(), s.Config
		if err := s.await(ctx, 0, func() error { return s.Prepare(ctx, round...) }); err != nil {
			return err
		}
		if err := s.publish(ctx, round...); err != nil {
			return err
		}
		fmt.Fprintf(s.Out, "Round %d of %d took %s.\n", i+1, len(rounds), time.Since(began).Round(time.Second))
		for _, m := range round {
			if !m.Witness {
				fmt.Fprintf(s.Out, "  On server %d, %s.\n", m.From, Leftover(before, m))
			}
		}
	}
	return nil
}

// publish makes some moves in the file, and waits until the servers have carried them out.
func (s *Spread) publish(ctx context.Context, moves ...clusterfile.Move) error {
	if err := s.Change(ctx, func(folder *provision.Folder) error { return folder.Make(moves...) }); err != nil {
		return err
	}
	return s.await(ctx, steadyFor, func() error { return s.survey(ctx).settled(s.Leaving) })
}

// Change takes the folder's turn only for one change, so that certificates can be issued and revoked meanwhile. It then has the file copied.
func (s *Spread) Change(ctx context.Context, change func(*provision.Folder) error) error {
	err := provision.Change(ctx, s.Dir, func(folder *provision.Folder) error {
		if !folder.Config.ArrangedLike(s.Config) {
			return errors.New("another command has rearranged the servers meanwhile: run this one again")
		}
		defer func() { s.Config = folder.Config }()
		return change(folder)
	})
	if err != nil {
		return err
	}
	return s.Copy(ctx)
}

// await returns once a check has kept passing for a time. It says what it waits for whenever that changes.
func (s *Spread) await(ctx context.Context, steady time.Duration, check func() error) error {
	told, toldAt, failedAt := "", time.Now(), time.Now()
	for ticks := time.Tick(lookEvery); ; <-ticks {
		switch err := check(); {
		case ctx.Err() != nil:
			return fmt.Errorf("run this again to go on: %w", context.Cause(ctx))
		case err != nil:
			failedAt = time.Now()
			if err.Error() != told && time.Since(toldAt) > tellAfter {
				told, toldAt = err.Error(), failedAt
				fmt.Fprintf(s.Out, "Waiting: %s.\n", told)
			}
		case time.Since(failedAt) >= steady:
			return nil
		}
	}
}

// Leftover says what may be deleted once a replica has moved, given the file from before.
func Leftover(before *clusterfile.Config, m clusterfile.Move) string {
	folder := before.DataOf(before.Topology().ReplicaOn(m.From, m.Shard))
	if folder == filepath.Clean(before.Server(m.From).Data) {
		return fmt.Sprintf("log, state and history in %s can go. Keep all else there, which is the server's own", folder)
	}
	return fmt.Sprintf("its old folder, %s, can go", folder)
}
