package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
)

// forgetShipped commits a payment and ships it. It then powers every server off, and gives it its disk from before.
func (s *story) forgetShipped() {
	old, end := map[*server]image{}, s.leaderOf(0).node().Raft.Store.Log.End().Index
	for _, server := range s.servers {
		old[server] = server.disk.image()
	}
	pay := s.transfer(s.alice, s.account(0, 1), s.account(0, 2))
	s.expect("committed", s.once(s.alice, s.servers[0], pay))
	s.runFor(4 * time.Second)
	s.unchecked = true
	for _, server := range s.servers {
		server.powerOff()
		server.swapDisk(old[server])
	}
	s.loseEntriesAfter(0, end)
}

func (s *story) knowsThatItWentBack() bool {
	return s.leaderOf(0) != nil && s.leaderOf(0).node().Shard.Catalogue.Forgotten && s.says(s.leaderOf(0), "lost confirmed data")
}

func TestAShardThatItsShippedLogShowsToBeOldAnswersNoMember(t *testing.T) {
	t.Parallel()
	s := newShippingStory(t, 1)
	s.runFor(300 * time.Millisecond)
	s.forgetShipped()
	held := *s.backupsOf(0)
	s.place(backupPlace).delay = 400 * time.Millisecond
	s.startShard(0)
	s.repeat(10*time.Millisecond, func() {
		s.prober.send(pick(s.world, s.servers...), &call.GetAccount{OnAccount: call.OnAccount{Account: s.account(0, 1)}}, func(answer call.Answer) { s.expect("unknown", answer) })
	})
	s.within(10*time.Second, "the shard knows", s.knowsThatItWentBack)
	s.runFor(15 * time.Second)
	if now := s.backupsOf(0); !slices.Equal(now.logs, held.logs) || !slices.Equal(now.bases, held.bases) {
		t.Error("the old disks have written to the place")
	}
}

func TestALogThatHasOutgrownTheLostOneIsNotJoinedToIt(t *testing.T) {
	t.Parallel()
	s := newShippingStory(t, 1)
	s.runFor(300 * time.Millisecond)
	s.forgetShipped()
	held := *s.backupsOf(0)
	s.place(backupPlace).down = true
	s.startShard(0)
	s.vouchOnceLed(s.servers[0])
	s.payAcrossShards(200 * time.Millisecond)
	s.runFor(6 * time.Second)
	if s.leaderOf(0).node().Shard.Progress.Entries <= held.endOfRun(held.newest()).Entries {
		t.Fatal("the log has not outgrown the lost one")
	}
	s.restartAll()
	s.place(backupPlace).down = false
	s.within(10*time.Second, "the shard knows", s.knowsThatItWentBack)
	if now := s.backupsOf(0); !slices.Equal(now.logs, held.logs) || !slices.Equal(now.bases, held.bases) {
		t.Error("the old disks have written to the place")
	}
}

func TestWhatASuccessorHasShippedIsNotALoss(t *testing.T) {
	t.Parallel()
	s := newShippingStory(t, 1)
	leader, followers := s.cast(0)
	s.place(backupPlace).delay = 100 * time.Millisecond
	s.handTo(leader, followers[0])
	s.within(time.Second, "it can propose", followers[0].node().Raft.CanPropose)
	heal := s.network.partition(only(followers[0]), s.apartFrom(followers[0]))
	// It finds what it would after a pause, in which another had led.
	held := s.backupsOf(0)
	logs, later := slices.Clone(held.logs), held.logs[len(held.logs)-1]
	later.To.Entries += 100
	held.logs = append(held.logs, later)
	s.within(time.Second, "it asks whether it still leads", followers[0].node().Raft.Confirming)
	held.logs = logs
	s.throughout(3*time.Second, "it reports no loss", func() bool { return !s.says(followers[0], "lost confirmed data") })
	heal()
	s.expectBases(1)
	s.end()
}
