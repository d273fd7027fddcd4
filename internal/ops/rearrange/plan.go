package rearrange

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/server/atomicfile"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// planFile is in the cluster's folder while a Spread is unfinished. From half way, another target might be chosen, or none be found.
const planFile = "plan.json"

type savedPlan struct {
	// For names all that the target was chosen for. A command that differs in any of it chooses its own.
	For    string
	Target *clusterfile.Target
}

func (s *Spread) purpose() string {
	return fmt.Sprintf("cluster %s, with %d shards and %d of %d servers, of which %v leave; add witnesses: %v",
		s.Config.ID, s.Config.Shards(), len(s.Config.Present()), len(s.Config.Servers), slices.Sorted(slices.Values(s.Leaving)), s.AddWitnesses)
}

// target returns that of an unfinished run, if that can still be reached, or else a new one.
func (s *Spread) target(v survey) (*clusterfile.Target, error) {
	var saved savedPlan
	path, down := filepath.Join(s.Dir, planFile), v.down(s.Leaving)
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read the plan of an earlier run: %w. Delete %s to plan afresh", err, path)
	}
	if saved.For == s.purpose() && s.Config.Fits(saved.Target) {
		if _, err := s.Config.Route(saved.Target, down); err == nil {
			return saved.Target, nil
		}
	}
	if s.AddWitnesses && !v.hasReached(version.Third) { // an earlier release refuses such a file
		return nil, errors.New("witnesses can be added only to a running cluster at version 3: start it, or first run tollgate upgrade finish")
	}
	return s.Config.Spread(s.Leaving, down, s.AddWitnesses)
}

func (s *Spread) savePlan(target *clusterfile.Target) error {
	text, err := json.Marshal(savedPlan{s.purpose(), target})
	if err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(s.Dir, planFile), text, 0o600)
}

// Plan returns the target, and prints the rounds of moves that now lead to it.
func (s *Spread) Plan(ctx context.Context) (*clusterfile.Target, error) {
	v := s.survey(ctx)
	target, err := s.target(v)
	if err != nil {
		return nil, err
	}
	rounds, err := s.Config.Route(target, v.down(s.Leaving))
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
	return target, nil
}
