package sim

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// grantRules hold each vote and mark that a witness grants against what was asked. They decode every packet, so only the seeds that forget have them.
type grantRules struct {
	world    *world
	requests map[exchange][]*peer.WitnessRequest
	votes    map[ballot]domain.MachineID
}

// An exchange is the requests that one grant may be the answer to.
type exchange struct {
	replica, witness domain.MachineID
	shard            domain.ShardID
	tag              uint64
	mark             domain.SummedPosition // or zero, for a vote
}

// A ballot is one vote of one unbroken memory of a witness.
type ballot struct {
	witness     domain.MachineID
	shard       domain.ShardID
	nonce, term uint64
}

func (w *world) watchGrants() {
	r := &grantRules{w, map[exchange][]*peer.WitnessRequest{}, map[ballot]domain.MachineID{}}
	w.network.tap = r.overhear
}

func (r *grantRules) overhear(_ *server, packet []byte) {
	if r.world.resumed != nil { // that machine may use a tag or a ballot again
		clear(r.requests)
		return
	}
	var h peer.Header
	c := codec.Reader(packet)
	h.Fields(c)
	for len(c.Buffer()) > 0 && c.Err() == nil {
		var letter peer.Letter
		letter.Fields(c)
		switch m := letter.Message.(type) {
		case *peer.WitnessRequest:
			r.note(exchange{replica: h.From, witness: h.To, shard: m.Shard, tag: m.Tag}, m)
		case *peer.WitnessAnswer:
			r.check(exchange{replica: h.To, witness: h.From, shard: m.Shard, tag: m.Tag}, m)
		}
	}
}

func (r *grantRules) note(e exchange, m *peer.WitnessRequest) {
	if m.Purpose == peer.Mark || m.Purpose == peer.OfferedMark {
		e.mark = m.At
	}
	if m.Purpose != peer.Read {
		r.requests[e] = append(r.requests[e], m)
	}
	if m.Purpose != peer.OfferedMark {
		return
	}
	for _, sum := range slices.Backward(m.Sums) { // any of its entries may become the floor
		e.mark.Index--
		e.mark.Sum = sum
		r.requests[e] = append(r.requests[e], m)
	}
}

func (r *grantRules) check(e exchange, granted *peer.WitnessAnswer) {
	if r.requests[e] == nil {
		e.mark = granted.Floor
	}
	if !granted.Granted || r.requests[e] == nil {
		return
	}
	upToDate := func(m *peer.WitnessRequest) bool {
		return slices.EqualFunc(m.Known, granted.Known, func(asked, known peer.Incarnation) bool { return asked.Number >= known.Number })
	}
	namesNonce := func(m *peer.WitnessRequest) bool { return m.Nonce == granted.Nonce }
	asked := r.requests[e][0]
	if !slices.ContainsFunc(r.requests[e], upToDate) {
		r.world.fail("grants", "server %d knows of %v, and grants %+v", e.witness, granted.Known, *asked)
	}
	if granted.Standing != peer.Proven && !slices.ContainsFunc(r.requests[e], namesNonce) {
		r.world.fail("grants", "server %d is not proven, and grants %+v without its nonce", e.witness, *asked)
	}
	if asked.Purpose != peer.Vote {
		return
	}
	b := ballot{e.witness, e.shard, granted.Nonce, asked.Term}
	if other := r.votes[b]; other != 0 && other != e.replica {
		r.world.fail("grants", "server %d votes for servers %d and %d in term %d", e.witness, other, e.replica, asked.Term)
	}
	r.votes[b] = e.replica
}
