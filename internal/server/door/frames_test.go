package door

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	"github.com/tollgate-clearing/tollgate/proto/frame"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// documentedHello is as docs/api.md spells it.
var documentedHello = []byte{0, 0, 0, 4, 0x0a, 0x02, 0x08, 0x01}

func TestBadFramesEndTheStream(t *testing.T) {
	r := newRig(t)
	for header, code := range map[[4]byte]pb.Code{
		{0, 0x10, 0, 1}: pb.Code_CODE_TOO_LARGE,
		{1, 0, 0, 0}:    pb.Code_CODE_MALFORMED,
	} {
		c := r.dialFrames(alice)
		c.Write(slices.Concat(documentedHello, header[:], make([]byte, 50_000)))
		wantRefusal(t, problemIn(stream{batches: c}.end()), code)
	}
	r.eventually("the door hangs up", func() bool { return r.metric("connections") == 0 })
}

func TestADribblerHoldsUpNobodyAndIsAnswered(t *testing.T) {
	r := newRig(t)
	c := r.dialFrames(alice)
	all := frame.Append(documentedHello, frame.Batch, must(proto.Marshal(&pb.ClientBatch{Requests: payRequests(1)})))
	for i := range all {
		c.Write(all[i : i+1])
		if i%20 == 10 {
			r.wantServed(bob)
		}
	}
	if got := (stream{batches: c}).responses(1)[0]; got.GetPayment() == nil || !r.backend.saw("arrive") {
		t.Errorf("got {%v}, or it does not listen", got)
	}
}

// However late the door runs, it cannot take more pings than its clock allows.
func TestAFloodOfPingsIsSlowed(t *testing.T) {
	r := newRig(t)
	c, began := r.dialFrames(alice), time.Now()
	c.Write(documentedHello)
	must(c.Recv())
	rate := r.door.Limits.Terminal.RequestsPerSecond / refusalCost
	c.Write(bytes.Repeat([]byte{0, 0, 0, 0}, rate*3/2))
	c.Send(&pb.ClientBatch{Requests: payRequests(1)})
	r.wantServed(bob)
	stream{batches: c}.responses(1)
	if took := time.Since(began); took < 400*time.Millisecond {
		t.Errorf("half a second's pings beyond the burst took %v", took)
	}
}

// The goroutine that pushes here is the one that serves every other terminal.
func TestPushingToATerminalThatNeverReadsDoesNotBlock(t *testing.T) {
	r := newRig(t, withoutADoorBudget)
	r.frames = true
	r.connect(alice, true)
	c := r.door.caller(alice.Terminal)
	queue, invitation := c.allSessions()[0].conn.under.queue, invitation(paymentID(bob, 1))
	var full encoder
	full.batch(&mail{invitations: slices.Repeat([]*domain.Invitation{invitation}, maxSent)})
	stuck := func() bool {
		return queue.Backlog() > 0 && len(c.sweep(r.door.now()+2*stuckAfter, r.door.Keys.Trust())) == 1
	}
	for r.metric("notices_dropped_total") < 10_000 || !stuck() {
		r.door.Hold()
		for range 100 {
			r.door.Invite(alice.Terminal, invitation)
		}
		r.door.Release()
		// TLS adds 22 bytes to each 16 KiB.
		if kept, most := queue.Backlog(), len(full.Bytes())+128; kept > most {
			t.Fatalf("%d bytes are kept for it, and a batch has at most %d", kept, most)
		}
	}
	r.wantServed(bob)
	c.hangUp()
	r.eventually("its session ends", func() bool { return len(c.allSessions()) == 0 })
}

func TestWhatIsHeldLeavesInOneBatch(t *testing.T) {
	overBoth(t, func(t *testing.T, r *rig) {
		s := r.connect(alice, true)
		out := &r.door.caller(alice.Terminal).allSessions()[0].out
		r.eventually("the outbox rests", func() bool {
			out.mu.Lock()
			defer out.mu.Unlock()
			return !out.writing
		})
		r.door.Poller.Deferred(func() { // so that no pass ends in between, which would release too
			r.door.Hold()
			r.door.Invite(alice.Terminal, invitation(paymentID(bob, 1)))
			r.door.Notify(alice.Terminal, payment(paymentID(bob, 2), domain.Committed))
			r.door.Release()
		}).Wake()
		if got := must(s.Recv()); len(got.Invitations) != 1 || len(got.Outcomes) != 1 {
			t.Errorf("got {%v}", got)
		}
	})
}

func TestABusySessionGetsFewBatches(t *testing.T) {
	overBoth(t, func(t *testing.T, r *rig) {
		r.backend.answerWith(hold)
		s := r.connect(alice, true)
		s.send(payRequests(busyFrom)...)
		r.eventually("the requests are taken", func() bool { return r.backend.holding() == busyFrom })
		const notices = maxSent - 1
		began, batches := time.Now(), 0
		for n := range notices {
			r.door.Notify(alice.Terminal, payment(paymentID(bob, n), domain.Committed))
		}
		for got := 0; got < notices; batches++ {
			got += len(must(s.Recv()).Outcomes)
		}
		if most := 2 + 2*int(time.Since(began)/r.door.Poller.Beat().Length()); batches > most {
			t.Errorf("%d batches came, want at most %d", batches, most)
		}
	})
}

func TestTheLastAnswersDoNotWaitForThePace(t *testing.T) {
	overBoth(t, func(t *testing.T, r *rig) {
		s := r.connect(alice, false)
		s.send(payRequests(100)...)
		s.responses(100)
	}, func(c *Config) { c.Poller.Beat().Set(time.Hour) })
}

func TestUnfinishedFramesCostTheirMemberItsConnections(t *testing.T) {
	r := newRig(t)
	slow := r.dialFrames(bob)
	long := frame.Append(documentedHello, frame.Batch, must(proto.Marshal(&pb.ClientBatch{Requests: payRequests(500)})))
	slow.Write(long[:len(long)-1])

	const fit = maxUnfinished / maxMessage
	longest := frame.Append(documentedHello, frame.Batch, make([]byte, maxMessage))
	for n := range uint32(fit + 16) {
		r.dialFrames(identity.Gateway(domain.Terminal(9, n+1))).Write(longest[:len(longest)-1])
	}
	r.eventually("the excess is closed", func() bool { return r.metric("connections") <= fit+2 })
	slow.Write(long[len(long)-1:])
	if got := (stream{batches: slow}).responses(1)[0]; len(long) < maxInline || got.GetPayment() == nil {
		t.Errorf("another member's frame of %d bytes got {%v}", len(long), got)
	}
}

// A poller that is behind may not come to a closed connection for seconds.
func TestADroppedConnectionFreesItsFrameWithoutThePoller(t *testing.T) {
	r := newRig(t)
	longest := frame.Append(documentedHello, frame.Batch, make([]byte, maxMessage))
	r.dialFrames(alice).Write(longest[:len(longest)-1])
	r.eventually("the frame is counted", func() bool { return r.metric("held_bytes") >= maxMessage })
	c := r.door.caller(alice.Terminal)
	f := c.allSessions()[0].carrier.(*frames)

	stalled := make(chan struct{})
	stall, resume := context.WithCancel(t.Context())
	defer resume()
	r.door.Poller.Deferred(func() {
		close(stalled)
		<-stall.Done()
	}).Wake()
	<-stalled
	c.hangUp()
	r.eventually("the buffer, which is no longer counted, is freed", func() bool {
		f.inMu.Lock()
		defer f.inMu.Unlock()
		return f.in.Held() == 0
	})
	resume()
	r.eventually("its session ends", func() bool { return len(c.allSessions()) == 0 })
	r.wantServed(bob)
}
