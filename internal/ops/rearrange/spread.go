package rearrange

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// A Spread shares the shards evenly among the servers that are not Leaving. One that was cut short goes on when it is begun again.
type Spread struct {
	Servers
	Dir     string // the cluster's folder
	Leaving []domain.MachineID
	// AddWitnesses gives some to the shards that have none, if there is a second group. It cannot be undone.
	AddWitnesses bool
	// Copy takes the folder's cluster file to every server. It may do nothing, and need not if the cluster keeps its layout.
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

// Run has the file copied, looks at the servers, and makes the next moves that are safe, until the servers show the target and every shard is whole.
func (s *Spread) Run(ctx context.Context, target *clusterfile.Target) error {
	err := s.Change(ctx, func(folder *provision.Folder) error { return errors.Join(s.savePlan(target), folder.Publish()) })
	if err == nil {
		err = s.awaitSettled(ctx)
	}
	for done := 0; err == nil; done++ {
		var rounds [][]clusterfile.Move
		err = s.await(ctx, 0, func() (err error) {
			rounds, err = s.prepareNext(ctx, target)
			return err
		})
		if err != nil {
			return err
		}
		if len(rounds) == 0 {
			return os.RemoveAll(filepath.Join(s.Dir, planFile))
		}
		err = s.makeRound(ctx, rounds[0], fmt.Sprintf("Round %d of %d", done+1, done+len(rounds)))
	}
	return err
}

// prepareNext returns the rounds that are left, as the servers are now, and fails unless the first may begin.
func (s *Spread) prepareNext(ctx context.Context, target *clusterfile.Target) ([][]clusterfile.Move, error) {
	v := s.survey(ctx)
	if err := v.settled(s.Leaving); err != nil {
		return nil, err
	}
	rounds, err := s.Config.Route(target, v.down(s.Leaving))
	if len(rounds) == 0 {
		return nil, err
	}
	return rounds, s.Prepare(ctx, rounds[0]...)
}

func (s *Spread) makeRound(ctx context.Context, moves []clusterfile.Move, name string) error {
	began, before := time.Now(), s.Config
	if err := s.Change(ctx, func(folder *provision.Folder) error { return folder.Make(moves...) }); err != nil {
		return err
	}
	if err := s.awaitSettled(ctx); err != nil {
		return err
	}
	fmt.Fprintf(s.Out, "%s took %s.\n", name, time.Since(began).Round(time.Second))
	for _, m := range moves {
		if !m.Witness {
			fmt.Fprintf(s.Out, "  On server %d, %s.\n", m.From, Leftover(before, m))
		}
	}
	return nil
}

func (s *Spread) awaitSettled(ctx context.Context) error {
	return s.await(ctx, steadyFor, func() error { return s.survey(ctx).settled(s.Leaving) })
}

// AwaitFile returns once every server that answers has followed the folder's file.
func (s *Spread) AwaitFile(ctx context.Context) error {
	return s.await(ctx, 0, func() error { return s.survey(ctx).followed() })
}

var errRearranged = errors.New("another command has rearranged the servers meanwhile, or a repair has: run this one again")

// overtaken reports whether the cluster has published other seats than those that this command waits for.
func (s Servers) overtaken(ctx context.Context) bool {
	was := s.Config
	s.CatchUp(ctx)
	return s.Config.Published.Edition > was.Published.Edition && !s.Config.ArrangedLike(was)
}

// Change takes the folder's turn only for one change, so that certificates can be issued and revoked meanwhile. It then has the file copied.
func (s *Spread) Change(ctx context.Context, change func(*provision.Folder) error) error {
	before := s.Config
	err := provision.ChangeWithoutAuthority(ctx, s.Dir, func(folder *provision.Folder) error {
		return s.Servers.Change(ctx, folder, func(folder *provision.Folder) error {
			if !folder.Config.ArrangedLike(before) {
				return errRearranged
			}
			return change(folder)
		})
	})
	if err != nil {
		return err
	}
	return s.Copy(ctx)
}

// await returns once a check has kept passing for a time. It says what it waits for whenever that changes.
func (s *Spread) await(ctx context.Context, steady time.Duration, check func() error) error {
	told, toldAt, failedAt, askedAt := "", time.Now(), time.Now(), time.Now()
	for ticks := time.Tick(lookEvery); ; <-ticks {
		switch err := check(); {
		case ctx.Err() != nil:
			return fmt.Errorf("run this again to go on: %w", context.Cause(ctx))
		case err != nil:
			if s.Publishes() && time.Since(askedAt) > tellAfter {
				if s.overtaken(ctx) {
					return errRearranged
				}
				askedAt = time.Now()
			}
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
