package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
)

func TestOneFailureOfThePlaceDoesNotLetOldDisksServe(t *testing.T) {
	t.Parallel()
	s := newShippingStory(t, 1)
	s.runFor(300 * time.Millisecond)
	s.forgetShipped()
	s.place(backupPlace).down = true
	s.startShard(0)
	s.repeat(10*time.Millisecond, func() {
		s.prober.send(s.servers[0], &call.GetAccount{OnAccount: call.OnAccount{Account: s.account(0, 1)}}, func(answer call.Answer) { s.expect("unknown", answer) })
	})
	s.within(5*time.Second, "it has a leader", func() bool { return s.leaderOf(0) != nil })
	s.runFor(time.Second)
	s.place(backupPlace).down = false
	s.within(10*time.Second, "the shard knows", s.knowsThatItWentBack)
}

func TestABackupShowsDisksToBeOldThoughNoShippedLogDoes(t *testing.T) {
	t.Parallel()
	s := newShippingStory(t, 1)
	s.runFor(300 * time.Millisecond)
	held := s.backupsOf(0)
	shipped := len(held.logs)
	s.forgetShipped()
	later := held.newest()
	later.At = held.logs[len(held.logs)-1].To
	held.bases = append(held.bases, later)
	held.logs = held.logs[:shipped]
	s.startShard(0)
	s.within(10*time.Second, "the shard knows", s.knowsThatItWentBack)
}
