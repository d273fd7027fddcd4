package replica

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

func TestARefusalOfAnEarlierTrialDoesNotSpoilTheNext(t *testing.T) {
	g := newRig(t)
	leader, a, b := g.cast()
	term := a.Status().Term
	leader.hung = true
	g.run(5 * time.Millisecond)
	g.check(b.raft.ForgetLeader())
	g.check(a.raft.Campaign())
	b.send([]*raftpb.Message{{Type: raftpb.MsgPreVoteResp.Enum(), From: new(uint64(b.Self)), To: new(uint64(a.Self)), Term: &term, Reject: new(true)}})
	g.run(20 * time.Millisecond)
	if !a.CanPropose() {
		t.Errorf("it is %+v", a.Status())
	}
}
