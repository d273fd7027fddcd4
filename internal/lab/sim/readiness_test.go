package sim

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A rolling restart stops the next replica when this one says that it is ready.
// Here it comes back and hears its leader, but the entries that it lacks are slow to come.
func TestAReplicaIsReadyOnlyWhenItHasCaughtUp(t *testing.T) {
	t.Parallel()
	restart := func(_ *story, absent *server) func() { absent.kill(); return absent.start }
	for name, test := range map[string]struct {
		keepEntries uint64
		leave       func(*story, *server) (comeBack func())
	}{
		"snapshot":  {8, restart},
		"restart":   {10_000, restart},
		"partition": {10_000, func(s *story, absent *server) func() { return s.network.isolate(absent) }},
		"pause": {10_000, func(s *story, absent *server) func() {
			heal, resume := s.network.isolate(absent), absent.process.pause(false)
			return func() { heal(); resume() }
		}},
	} {
		t.Run(name, func(t *testing.T) {
			shape := calm(1, 3)
			shape.keepEntries = test.keepEntries
			s := newStory(t, shape)
			leader, followers := s.cast(0)
			absent := followers[0]
			comeBack := test.leave(s, absent)
			s.watchPayments(leader, 3*time.Second)

			withheld, snapshots := true, 0
			leader.censor(func(m *raftpb.Message) bool {
				if m.GetType() == raftpb.MsgSnap {
					snapshots++
				}
				mustOfferSnapshot := name == "snapshot" && snapshots == 0
				return withheld && !mustOfferSnapshot && m.GetTo() == uint64(absent.id) && m.GetType() == raftpb.MsgApp
			})
			comeBack()
			s.watchPayments(leader, 2*time.Second)
			if name == "snapshot" && snapshots == 0 {
				t.Fatal("no snapshot was offered")
			}
			if status := absent.status(); status.Role != "catching up" {
				t.Fatalf("it is %+v, and its leader has applied %d", status, leader.status().AppliedIndex)
			}

			withheld = false
			s.within(5*time.Second, "it is ready", absent.takesPart)
			if has, want := absent.status().AppliedIndex, leader.status().AppliedIndex; has != want {
				t.Errorf("it is ready at entry %d of %d", has, want)
			}
		})
	}
}

func TestADeposedLeaderIsNotReady(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	leader, followers := s.cast(0)
	s.network.isolate(leader)
	resume := leader.process.pause(false)
	s.watchPayments(followers[0], 3*time.Second)
	resume()
	s.runFor(10 * time.Millisecond)
	if leader.takesPart() {
		t.Errorf("it is %+v", leader.status())
	}
}
