package replica

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

func TestAReplicaThatWakesFromAHangIsNotSentTheLogForEachHeartbeat(t *testing.T) {
	for name, perRound := range map[string]int{"it answers all at once": 1 << 30, "it answers a few at a time": 3} {
		t.Run(name, func(t *testing.T) {
			g := newRig(t)
			hung, _, _ := g.cast()
			hung.hung = true
			g.isolate(hung) // so that it misses the next leader's first probe
			g.run(2 * time.Second)
			g.isolate()
			leader, _, _ := g.cast()
			entries := slices.Repeat([]string{"entry"}, 10)
			leader.propose(entries...)
			g.run(20 * time.Second)

			sent := 0
			g.lose = func(_, to domain.ReplicaID, m peer.Message) bool {
				if envelope, is := m.(*peer.Raft); is && to == hung.id {
					sent += len(envelope.Message.Entries)
				}
				return false
			}
			for len(hung.inbox) > 0 {
				n := min(perRound, len(hung.inbox))
				later := hung.inbox[n:]
				hung.inbox = hung.inbox[:n]
				hung.work()
				hung.inbox = later
				g.run(time.Millisecond)
			}
			hung.hung = false
			g.run(time.Second)
			g.expect(g.machines, entries...)
			if sent > 3*len(entries) {
				t.Errorf("it lacked %d entries, and was sent %d", len(entries), sent)
			}
		})
	}
}

func TestAReplicaThatIsFarBehindIsSentItsEntriesOverSeveralTurns(t *testing.T) {
	g := newRig(t)
	g.twins = nil
	leader, away, _ := g.cast()
	leader.KeepEntries = 1 << 20
	g.isolate(away)
	entries := slices.Repeat([]string{"entry"}, 6000)
	leader.propose(entries...)

	sentAt := map[time.Duration]int{}
	g.lose = func(_, to domain.ReplicaID, m peer.Message) bool {
		if envelope, is := m.(*peer.Raft); is && to == away.id {
			sentAt[g.now] += len(envelope.Message.Entries)
		}
		return false
	}
	g.run(2 * time.Second)
	g.expect(g.machines, entries...)
	if most := slices.Max(slices.Collect(maps.Values(sentAt))); most < 1000 || most > 2500 {
		t.Errorf("the leader sent %d entries in one turn", most)
	}
}

func TestASnapshotBringsItsSum(t *testing.T) {
	g := newRig(t)
	leader, wiped, _ := g.cast()
	entries := slices.Repeat([]string{strings.Repeat("entry", 5000)}, 10)
	leader.propose(entries...)
	g.run(time.Second)
	wiped = g.boot(wiped.id, vfs.NewMem())
	g.machines[wiped.id-1] = wiped
	g.run(3 * time.Second)
	g.expect(g.machines, entries...)
	if log, want := wiped.Store.Log, leader.Store.Log.SummedEnd(); log.Start() != want.Position || log.SummedEnd() != want {
		t.Errorf("its log runs from %v to %v, and the leader's ends at %v", log.Start(), log.SummedEnd(), want)
	}
}
