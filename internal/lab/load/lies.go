package load

import (
	"time"

	"google.golang.org/protobuf/proto"

	rand "github.com/tollgate-clearing/tollgate/internal/base/randtest"
	"github.com/tollgate-clearing/tollgate/internal/lab/loadclient"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// Liars ignore most answers. The history has them, and the checker judges them.

const (
	replayMemory = 16
	// A stalled terminal wakes within stallSpread of the deadline, so that some votes win the race and some lose.
	stallSpread = 100 * time.Millisecond
)

// lied counts a lie that has been delivered.
func (t *terminal) lied(lie workload.Lie) {
	t.host.records.Add(Record{Kind: Lied, Number: uint64(lie)})
}

func around(d time.Duration) time.Duration { return d - stallSpread + rand.N(2*stallSpread) }

// propose proposes in the terminal's own way, and waits until the operation has ended.
func (t *terminal) propose(op *operation, request *pb.PayRequest) {
	id, terms := request.Id, request.Terms
	switch op.lie {
	case workload.Vanish:
		terms.VoteLater = true
		request.Wait = false
		op.line.Do(payRequest(request))
		op.end(Unknown)
		t.vanish(op.lie)
		return
	case workload.Stall:
		if len(terms.Fences) > 0 {
			break // it has stalled already, past its lease
		}
		terms.VoteLater = true
		request.Wait = false
		op.line.Do(payRequest(request))
		t.host.sleep(around(t.host.plan.Voters.Timeout))
		t.lied(op.lie)
		t.awaitDecision(op, loadclient.Encode(&pb.Request{Body: &pb.Request_Vote{Vote: &pb.VoteRequest{Id: id, Yes: true, Wait: true}}}))
		return
	case workload.Replay:
		defer t.replay(payRequest(request))
	case workload.Contradict:
		other := proto.CloneOf(request)
		other.Terms.Legs[0].Amount--
		other.Terms.Legs[len(terms.Legs)-1].Amount++
		t.sendElsewhere(op.lie, payRequest(other))
	case workload.Forge:
		terms.Fences = []*pb.Fence{{Resource: &pb.Resource{Account: terms.Legs[0].Account}, Token: inventToken()}}
		defer t.lied(op.lie)
	}
	t.awaitDecision(op, payRequest(request))
}

func (t *terminal) voteFalsely(lie workload.Lie, invitation loadclient.Invitation, think time.Duration, yes bool) {
	switch lie {
	case workload.Stall:
		think = around(time.Duration(invitation.RemainingMS()) * time.Millisecond)
	case workload.Contradict:
		yes = rand.N(2) == 0
	}
	vote, opposite := invitation.Vote(yes), invitation.Vote(!yes)
	t.host.agenda.After(think, func() {
		switch lie {
		case workload.Vanish:
			if t.behaviour() == lie { // or it would take clean payments with it
				t.vanish(lie)
			}
			return
		case workload.Stall:
			t.lied(lie)
		case workload.Replay:
			t.replay(vote)
		case workload.Contradict:
			t.sendElsewhere(lie, opposite)
		}
		t.send(vote)
	})
}

// replay remembers a request, and sends one of those that it remembers to another server.
func (t *terminal) replay(request loadclient.Request) {
	t.mu.Lock()
	t.said = append(t.said[max(0, len(t.said)+1-replayMemory):], request)
	old := t.said[rand.N(len(t.said))]
	t.mu.Unlock()
	t.sendElsewhere(workload.Replay, old)
}

// sendElsewhere sends a request, without waiting, to a server other than the terminal's own.
func (t *terminal) sendElsewhere(lie workload.Lie, request loadclient.Request) {
	t.mu.Lock()
	if own := t.line.Load(); own != nil && t.second == nil {
		config, doors := t.config(), len(t.host.doors)
		config.Invited = nil
		config.First = (own.Door() + 1 + rand.N(max(1, doors-1))) % doors
		t.second = loadclient.New(config)
	}
	second := t.second
	t.mu.Unlock()
	if second != nil {
		second.Call(request, func(a loadclient.Answer) {
			if a != nil {
				t.lied(lie)
			}
		})
	}
}

// borrowToken writes and releases with another holder's token, or an invented one if there is no holder.
func (t *terminal) borrowToken(l *loadclient.Line, pool *pb.Resource) {
	fence := &pb.Fence{Resource: pool, Token: inventToken()}
	state := l.Do(loadclient.Encode(&pb.Request{Body: &pb.Request_Inspect{Inspect: &pb.InspectRequest{Resource: pool}}})).GetResource()
	if holders := state.GetHolders(); len(holders) > 0 {
		fence.Token = holders[rand.N(len(holders))].Token
	}
	t.write(l, fence)
	if l.Do(releaseRequest(fence)) != nil {
		t.lied(workload.Forge)
	}
}

// inventToken returns a token of any size, from one that was issued long ago to one that never will be.
func inventToken() uint64 { return 1 + rand.Uint64()>>(1+rand.N(63)) }
