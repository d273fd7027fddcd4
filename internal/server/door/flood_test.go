package door

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/admission"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	"github.com/tollgate-clearing/tollgate/internal/server/wire/wiretest"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func TestAStreamStartsNarrowWhileItsMemberIsMarked(t *testing.T) {
	r := newRig(t)
	s := r.connect(alice, false)
	r.backend.with(func() { r.backend.marking = true })
	open := uint32(r.door.Limits.Terminal.InFlight)
	serial := 2
	r.eventually("a new stream of the same member is narrow", func() bool {
		s.do(payRequest(serial))
		serial++
		return r.connect(identity.Terminal(domain.Terminal(1, uint32(serial))), false).welcome.Window < open/100
	})
	s.do(payRequest(1))
	if got := r.connect(bob, false).welcome.Window; got != open {
		t.Errorf("another member's first window is %d, want %d", got, open)
	}
}

func TestOnlyAwaitsMayAllComeAtOnce(t *testing.T) {
	const sent = admission.UnprovenFinishing + 1000
	for text, parked := range map[string]int64{
		`await {resource {name: "a"} ticket: 2}`:  0,
		`release {resource {name: "a"} token: 7}`: 1000,
	} {
		r := newRig(t)
		r.backend.answerWith(hold)
		s := r.connect(identity.Gateway(alice.Terminal), false)
		for range sent {
			s.send(wiretest.Parse(new(pb.Request), text))
		}
		r.eventually("each is sent on or parked", func() bool { return int64(r.backend.holding())+r.door.counts.parked.Load() == sent })
		if got := r.door.counts.parked.Load(); got != parked {
			t.Errorf("of %d times {%s}, %d were parked, want %d", sent, text, got, parked)
		}
		r.backend.answerWith(commitAll)
		r.backend.release(&domain.Released{})
	}
}

func TestMembersThatInviteOneAfterAnotherLeaveRoomForTheNext(t *testing.T) {
	c := new(caller)
	c.setLimits(domain.DefaultLimits().Terminal)
	passed := func(by domain.MemberID, invitations int) (n int) {
		for range invitations {
			if c.mayInvite(&c.invited, by, 0) {
				n++
			}
		}
		return n
	}
	total := 0
	for member := range domain.MemberID(100) {
		n := passed(member+1, 5000)
		total += n
		if member == 10 && n < 40 {
			t.Errorf("after ten members' floods, the next got %d invitations through", n)
		}
	}
	if total > c.limits.Load().RequestsPerSecond {
		t.Errorf("in one second the terminal got %d invitations, more than it may answer", total)
	}
}

func TestAFullDoorTurnsTerminalsAwayAndAdmitsOperators(t *testing.T) {
	const files = 4
	r := newRig(t, func(c *Config) { c.Files = files })
	r.frames = true
	var last stream
	for n := range uint32(files) {
		last = r.connect(identity.Terminal(domain.Terminal(domain.MemberID(3+n), 1)), false)
	}
	wantRefusal(t, problemIn(r.open(bob).end()), pb.Code_CODE_OVERLOADED)
	last.ping()

	last.CloseSend()
	r.eventually("a file is free", func() bool { return r.metric("connections") == files-1 })
	r.connect(bob, false)

	for range OperatorFiles {
		r.connect(identity.Operator(1), false)
	}
	wantRefusal(t, problemIn(r.open(identity.Operator(1)).end()), pb.Code_CODE_OVERLOADED)
	if n := r.metric("connections_turned_away_total"); n != 2 {
		t.Errorf("%d connections were counted as turned away, want 2", n)
	}
}
