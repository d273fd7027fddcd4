package door

import (
	"net"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// standBy returns once the door has filed the session.
func (r *rig) standBy(who identity.Identity, server uint32) stream {
	s := r.open(who)
	s.Send(&pb.ClientBatch{Hello: &pb.Hello{StandbyFor: server}})
	s.welcome = must(s.Recv())
	s.ping()
	return s
}

func (s stream) ping() *pb.ServerBatch {
	s.Send(&pb.ClientBatch{})
	return must(s.Recv())
}

func TestAStandbyIsToldOnceAndIsPresentOnlyWhenItListens(t *testing.T) {
	overBoth(t, func(t *testing.T, r *rig) {
		a, b := r.standBy(alice, 2), r.standBy(bob, 3)
		r.door.TakeOver(2)
		r.door.TakeOver(2)
		if !must(a.Recv()).TakeOver {
			t.Fatal("the standby for server 2 was not told")
		}
		r.door.Invite(alice.Terminal, invitation(paymentID(bob, 1)))
		if got := a.ping(); got.TakeOver || len(got.Invitations) > 0 || b.ping().TakeOver || !r.backend.saw() {
			t.Fatalf("someone was told again, told wrongly or made present; alice got %v", got)
		}

		for range 2 {
			a.Send(&pb.ClientBatch{Hello: &pb.Hello{Listen: true}, Requests: payRequests(1)})
			a.responses(1)
		}
		r.door.Invite(alice.Terminal, invitation(paymentID(bob, 1)))
		if got := must(a.Recv()); len(got.Invitations) != 1 || !r.backend.saw("arrive") {
			t.Fatalf("got %v, want an invitation after one arrival", got)
		}

		a.CloseSend()
		b.CloseSend()
		r.eventually("both are gone", func() bool {
			return r.metric("sessions")+r.metric("standbys") == 0 && r.backend.saw("arrive", "depart")
		})
		r.door.TakeOver(3)
		if r.metric("take_overs_total") != 1 {
			t.Error("a standby that had gone was still filed")
		}
	})
}

func TestManyStandbysAreToldInOrderAndInFewSlices(t *testing.T) {
	for eachServer, want := range map[int]int{0: 1, 4: 1, 40: 10, 4000: mostSlices} {
		var b standbys
		var added, told []*session
		for range 16 {
			sessions := make([]*session, eachServer)
			for i := range sessions {
				sessions[i] = new(session)
			}
			if first := b.addUntold(sessions); first != (added == nil) {
				t.Fatalf("after %d, the next were said to be first: %v", len(added), first)
			}
			added = append(added, sessions...)
		}
		taken := 0
		for more := true; more; taken++ {
			var slice []*session
			slice, more = b.takeSlice()
			told = append(told, slice...)
		}
		if taken != want || !slices.Equal(told, added) {
			t.Errorf("%d of %d were told in %d slices, want all in order in %d", len(told), len(added), taken, want)
		}
	}
}

func TestAStandbyIsRenewedBeforeItsTicketExpires(t *testing.T) {
	overBoth(t, func(t *testing.T, r *rig) {
		idle, promoted := r.standBy(alice, 2), r.standBy(bob, 2)
		promoted.Send(&pb.ClientBatch{Hello: &pb.Hello{Listen: true}, Requests: payRequests(1)})
		promoted.responses(1)
		r.door.renewStandbys(r.door.now() + 24*time.Hour)
		if idle.ping().Leave {
			t.Fatal("it was told to leave after a day")
		}
		r.door.renewStandbys(r.door.now() + 5*24*time.Hour)
		if !idle.ping().Leave || promoted.ping().Leave {
			t.Error("after five days the standby must be told to leave, and not the one that has taken over")
		}
	})
}

func TestAListenerCanBecomeAStandbyAndIsThenCheckedOnlyForItsServer(t *testing.T) {
	overBoth(t, func(t *testing.T, r *rig) {
		a := r.connect(alice, true)
		a.Send(&pb.ClientBatch{Hello: &pb.Hello{StandbyFor: 2}})
		a.ping()
		r.door.Check(alice.Terminal, 3)
		r.door.Check(bob.Terminal, 2)
		r.door.Invite(alice.Terminal, invitation(paymentID(bob, 1)))
		if got := a.ping(); got.Check || len(got.Invitations) > 0 || !r.backend.saw("arrive", "depart") {
			t.Fatalf("it still listens, or was checked wrongly; it got %v", got)
		}
		r.door.Check(alice.Terminal, 2)
		if !must(a.Recv()).Check {
			t.Fatal("it was not told to check")
		}
	})
}

func TestOnlyATerminalThatSaysNothingAfterAnInvitationIsUnheard(t *testing.T) {
	r := newRig(t)
	var streams []stream
	for _, who := range []identity.Identity{bob, alice} {
		s := r.connect(who, true)
		s.Send(&pb.ClientBatch{Hello: &pb.Hello{Listen: true, StandbyAt: 2}})
		s.ping()
		r.door.Invite(who.Terminal, invitation(paymentID(bob, 1)))
		must(s.Recv())
		streams = append(streams, s)
	}
	streams[0].ping()
	found := false
	r.eventually("alice is unheard", func() bool {
		r.door.Unheard(func(terminal domain.TerminalID, standby domain.MachineID) {
			found = true
			if terminal != alice.Terminal || standby != 2 {
				t.Errorf("%v is unheard, with a standby at %d", terminal, standby)
			}
		})
		return found
	})
}

// A setClock stands still, and has no timers.
type setClock struct {
	Clock
	now time.Duration
}

func (c *setClock) Now() time.Duration { return c.now }

func TestTerminalsAreCheckedLaterWhileManyAtTheirAddressSpeakLate(t *testing.T) {
	clock := &setClock{now: time.Minute}
	d := &Door{clock: clock}
	at := func(ip string) *session {
		from := &net.TCPAddr{IP: net.ParseIP(ip)}
		s := &session{conn: &conn{under: &metered{from: from, caller: &caller{member: new(member)}}}}
		s.standbyAt.Store(2)
		return s
	}
	checkedAfter := func(s *session) time.Duration {
		began, checked := clock.now, false
		d.noteInvited(s)
		for !checked {
			clock.now += 100 * time.Millisecond
			d.Unheard(func(domain.TerminalID, domain.MachineID) { checked = true })
		}
		return clock.now - began
	}
	var crowd []*session
	for range 10 {
		crowd = append(crowd, at("192.0.2.1"))
		d.noteInvited(crowd[len(crowd)-1])
	}
	clock.now += 400 * time.Millisecond
	for _, s := range crowd {
		d.noteWord(s)
	}
	elsewhere, meanwhile, later := checkedAfter(at("192.0.2.2")), checkedAfter(at("192.0.2.1")), checkedAfter(at("192.0.2.1"))
	if elsewhere != checkAfter || meanwhile != slowCheckAfter || later != checkAfter {
		t.Errorf("checks came after %v at another address, %v at that one, and %v once it had been quiet", elsewhere, meanwhile, later)
	}
}

func TestAStandbyMustNameAnotherServer(t *testing.T) {
	overBoth(t, func(t *testing.T, r *rig) {
		for _, hello := range []*pb.Hello{{StandbyFor: 1}, {StandbyFor: 5}, {StandbyFor: 1<<16 + 2}, {StandbyFor: 2, Listen: true},
			{Listen: true, StandbyAt: 1}, {Listen: true, StandbyAt: 5}} {
			s := r.open(alice)
			s.Send(&pb.ClientBatch{Hello: hello})
			wantRefusal(t, problemIn(s.end()), pb.Code_CODE_MALFORMED)
		}
	})
}

func TestStandbysGiveWayWhenFilesRunShort(t *testing.T) {
	r := newRig(t, func(c *Config) { c.Files = 20 })
	r.frames = true
	standby := r.standBy(alice, 2)
	listen := func(n uint32) { r.connect(identity.Terminal(domain.Terminal(3, n+1)), true) }
	for n := range uint32(16) {
		listen(n)
	}

	late := r.open(bob)
	late.Send(&pb.ClientBatch{Hello: &pb.Hello{StandbyFor: 2}})
	wantRefusal(t, problemIn(late.end()), pb.Code_CODE_OVERLOADED)
	standby.ping()

	listen(16)
	listen(17)
	standby.end()
	r.eventually("only listeners remain", func() bool { return r.metric("connections") == 18 })
}

func TestADoorSendsAStandbyAwayOnlyIfItStaysCutOff(t *testing.T) {
	r := newRig(t)
	standby := r.standBy(alice, 2)
	asked := make(chan struct{})
	r.door.SendAway(time.Millisecond, func() bool { close(asked); return false })
	<-asked
	if standby.ping().Leave {
		t.Fatal("it was told to leave")
	}
	r.door.SendAway(time.Millisecond, func() bool { return true })
	r.eventually("it is gone", func() bool { return r.metric("standbys") == 0 })
}

func TestADoorThatIsCutOffForgetsOnlyThoseItSentAway(t *testing.T) {
	overBoth(t, func(t *testing.T, r *rig) {
		deaf := r.connect(alice, true)
		r.door.SendAway(100*time.Millisecond, func() bool { return true })
		newcomer := r.connect(bob, false)
		deaf.end()
		r.eventually("alice departs", func() bool { return r.backend.saw("arrive", "depart") })
		newcomer.ping()
	})
}

// Two doors may each find the other dark or slow. Their terminals would then swap, and repeat every call, at each tick.
func TestAStreamThatHasJustTakenOverIsNotToldToAgainAtOnce(t *testing.T) {
	r := newRig(t)
	s := r.standBy(alice, 2)
	began := time.Now()
	r.door.TakeOver(2)
	must(s.Recv())
	s.Send(&pb.ClientBatch{Hello: &pb.Hello{Listen: true, StandbyAt: 2}})
	s.Send(&pb.ClientBatch{Hello: &pb.Hello{StandbyFor: 2}})
	s.ping()
	r.eventually("it is told again", func() bool {
		r.door.TakeOver(2)
		return r.metric("take_overs_total") == 2
	})
	if took := time.Since(began); took < takeOverEvery {
		t.Errorf("it was told twice in %v", took)
	}
}

// Clients read only the welcome in a stream's first batch, and a standby is told only once.
func TestTheFirstBatchNeverSaysTakeOver(t *testing.T) {
	r := newRig(t)
	r.standBy(alice, 2)
	out := &r.door.newSession(r.door.caller(alice.Terminal).allSessions()[0].conn, nil).out
	out.mail = mail{welcome: &pb.Welcome{}, takeOver: true}
	out.due = true
	var first, second mail
	out.take(&first)
	out.take(&second)
	if first.takeOver || !second.takeOver {
		t.Errorf("the first batch says %v, and the second %v", first.takeOver, second.takeOver)
	}
}

func TestATerminalPaysForTellingEveryLeaderThatItListens(t *testing.T) {
	const arrivals = 4
	r := newRig(t, func(c *Config) { c.Limits.Terminal.RequestsPerSecond = 4000 })
	began := r.door.now()
	s := r.standBy(alice, 2)
	for range arrivals {
		s.Send(&pb.ClientBatch{Hello: &pb.Hello{Listen: true}})
		s.Send(&pb.ClientBatch{Hello: &pb.Hello{StandbyFor: 2}})
	}
	s.ping()
	c := r.door.caller(alice.Terminal)
	c.mu.Lock()
	defer c.mu.Unlock()
	if used := c.budget.Used(began); used < arrivals*time.Second/10 {
		t.Errorf("%d arrivals cost %v of its budget", arrivals, used)
	}
}

func TestADoorThatStaysCutOffSendsAwayATerminalThatHasLostItsStandby(t *testing.T) {
	r := newRig(t)
	s := r.connect(alice, true)
	s.Send(&pb.ClientBatch{Hello: &pb.Hello{Listen: true, StandbyAt: 2}})
	s.ping()
	r.door.SendAway(time.Millisecond, func() bool {
		s.Send(&pb.ClientBatch{Hello: &pb.Hello{Listen: true}})
		s.ping()
		return true
	})
	r.eventually("alice departs", func() bool { return r.backend.saw("arrive", "depart") })
}

func TestADoorSendsAwayEveryListenerAndNoOtherStream(t *testing.T) {
	r := newRig(t)
	listener, standby, caller := r.connect(alice, true), r.standBy(bob, 2), r.connect(bob, false)
	r.door.SendListenersAway()
	if !listener.ping().Leave || !standby.ping().Leave || caller.ping().Leave {
		t.Error("want only the listener and the standby told to leave")
	}
}
