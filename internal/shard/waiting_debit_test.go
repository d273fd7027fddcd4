package shard_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/lease"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// cancelWaitingDebitAndGoBack restores a point at which a debit waited for a lock, and expects the answer that was recorded later.
// The restore ends the lock, so this is the one payment that can go on while no link is in use.
func cancelWaitingDebitAndGoBack(t *testing.T, at version.Number, outage string) {
	s := storyOfVersion(t, at)
	s.play("advance 1m", "acquire 1.2 a1 ttl=1m", "pay 1.1 late legs=(a1:-1,b1:1) now => pending")
	backup, date := s.Rows(), s.Now.Wall
	s.play("cancel 1.1 late => cancelled")
	for _, disk := range backup {
		lease.Restore(disk, disk)
		shard.RestoreHistory(disk, disk, shard.Restoration{First: 1})
	}
	s.Cluster = shardtest.Load(t, backup)
	s.Now.Wall = date
	s.Generation = 1
	s.Version = at
	s.play("election " + outage)
	s.Version = version.This.Newest
	s.activate(call.Recorded{Aborts: s.aborts(domain.Cancelled, "late")})
	s.play("status 1.1 late => cancelled")
}

func TestADebitThatWaitedForALockWaitsForTheRecordedAborts(t *testing.T) {
	cancelWaitingDebitAndGoBack(t, version.This.Newest, "1s")
}

func TestARecordedAbortBindsADebitWhoseDeadlineHasPassed(t *testing.T) {
	cancelWaitingDebitAndGoBack(t, version.Third, "5m")
}

func TestARecordedAbortBindsADebitThatWaitedAtAnEarlierPoint(t *testing.T) {
	for _, at := range []version.Number{version.First, version.Second, version.Third} {
		t.Run(at.String(), func(t *testing.T) { cancelWaitingDebitAndGoBack(t, at, "1s") })
	}
}
