package shipper

import (
	"cmp"
	"fmt"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/metric"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// LagsAfter is the age at which the newest point that can be restored becomes a health problem.
const LagsAfter = 15 * time.Second

// age returns that of the newest point to which a shard can be restored, if it has one. It goes by the id clock, which no server sets back.
func (s *Shipper) age(state *shard.Shard) (_ time.Duration, exists bool) {
	inFirstGeneration := func(t domain.IDTime) time.Duration {
		return time.Duration(t-domain.IDTimeAt(t.Generation(), 0)) * time.Millisecond
	}
	point := state.Catalogue.Shipped.Restorable
	return (inFirstGeneration(s.IDTime()) - inFirstGeneration(point)).Abs(), point != 0 && s.Place != nil
}

// HealthProblems is for a leader.
func (s *Shipper) HealthProblems(state *shard.Shard) (problems []string) {
	if s.Place != nil && state.Version == version.First {
		return []string{"its shard takes no backups and ships no log at version 1: run tollgate upgrade finish"}
	}
	if s.term == nil || !s.ships(state) {
		return nil
	}
	why := "wait for the one that is being taken"
	if err := cmp.Or(s.term.logs.failure, s.term.bases.failure); err != nil {
		why = err.Error()
	}
	switch age, exists := s.age(state); {
	case !exists:
		problems = append(problems, "its shard has no backup that can be restored: "+why)
	case age > LagsAfter:
		problems = append(problems, fmt.Sprintf("its shard's backup is %v behind: %s", age.Round(time.Second), why))
	case s.term.bases.failure != nil:
		problems = append(problems, "it cannot check or renew its shard's backup: "+s.term.bases.failure.Error())
	}
	if s.unexpired != nil {
		problems = append(problems, "it could not remove old backups: "+s.unexpired.Error())
	}
	return problems
}

// Describe returns the metrics. Followers have them too, so the age goes on rising while a shard has no leader.
func (s *Shipper) Describe(state *shard.Shard) []metric.Reading {
	hasPlace, milliseconds := int64(0), int64(-1)
	if s.Place != nil {
		hasPlace = 1
	}
	if age, exists := s.age(state); exists {
		milliseconds = age.Milliseconds()
	}
	return []metric.Reading{
		{Name: "backup_place", Value: hasPlace,
			Help: "1 if this server's cluster file names a place for backups."},
		{Name: "restorable_age_ms", Value: milliseconds,
			Help: "The age of the newest point to which the backups and shipped logs can restore this shard, or -1 if there is none. The cluster's is the greatest of the shards'."},
	}
}
