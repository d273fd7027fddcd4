package door

import (
	"bytes"
	"crypto/tls"
	"net"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/ratelimit"
	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	"github.com/tollgate-clearing/tollgate/internal/server/netpoll"
	"github.com/tollgate-clearing/tollgate/proto/frame"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A trailing connection lies under TLS, and adds bytes of its own to each write.
type trailing struct {
	net.Conn
	trailer []byte
}

func (c *trailing) Write(b []byte) (int, error) {
	_, err := c.Conn.Write(slices.Concat(b, c.trailer))
	return len(b), err
}

// TLS looks ahead if an alert seems to follow a record. So one step can both
// meet the debt for bytes and return a batch, which brings a longer debt of its own.
func TestABatchThatComesWithAPauseEndsItsSessionOnce(t *testing.T) {
	shorttest.Skip(t)
	const short, long = 100 * time.Millisecond, 400 * time.Millisecond
	r := newRig(t, func(c *Config) { c.Limits.Terminal.RequestsPerSecond = int(refusalCost * time.Second / long) })
	config := must(r.authority.Issue(alice)).ClientTLS()
	config.NextProtos = []string{frame.Protocol}
	config.InsecureSkipVerify = true
	raw := &trailing{Conn: must(net.Dial("tcp", r.address))}
	defer raw.Close()
	secure := tls.Client(raw, config)
	c := &framesClient{secure, frame.Reader{From: secure, Limit: frame.MaxSize}}
	c.Write(documentedHello)
	must(c.Recv())

	caller := r.door.caller(alice.Terminal)
	r.eventually("the hello is charged", func() bool { return caller.charge(0, -budgetBurst) > long })
	began := r.door.now()
	caller.mu.Lock()
	caller.budget = ratelimit.Bucket{}
	caller.budget.Charge(began, budgetBurst+short)
	caller.mu.Unlock()
	const alert = 21
	raw.trailer = []byte{alert}
	c.Send(&pb.ClientBatch{})
	raw.Conn.(*net.TCPConn).CloseWrite()

	r.eventually("its session ends", func() bool { return len(caller.allSessions()) == 0 })
	if early := began + long - r.door.now(); early > 0 {
		t.Errorf("it was read %v before its pause was over", early)
		time.Sleep(2 * early)
	}
	r.wantServed(bob)
}

// sleepers counts the connections that are waiting to be read again.
func sleepers() int {
	stacks := make([]byte, 4<<20)
	all := strings.Split(string(stacks[:runtime.Stack(stacks, true)]), "\n\n")
	return len(slices.DeleteFunc(all, func(s string) bool { return !strings.Contains(s, "(*metered).nap") }))
}

// Each new connection costs a handshake, so a debt can grow faster than it is paid.
func TestAClosedConnectionDoesNotSleepOffItsDebt(t *testing.T) {
	overBoth(t, func(t *testing.T, r *rig) {
		r.connect(alice, false)
		caller := r.door.caller(alice.Terminal)
		r.eventually("the connections of earlier tests have woken", func() bool { return sleepers() == 0 })
		caller.charge(time.Hour, r.door.now())
		for n := 1; n <= 4; n++ {
			if r.frames {
				r.dialFrames(alice).Write(documentedHello)
			} else {
				r.dial(alice).Connect()
			}
			r.eventually("the connection rests", func() bool { return sleepers() >= n })
		}
		r.eventually("all are filed", func() bool { // the first connection may be among the sleepers
			caller.mu.Lock()
			defer caller.mu.Unlock()
			return len(caller.conns) == 5
		})
		caller.hangUp()
		r.eventually("nothing is kept for them", func() bool { return sleepers() == 0 })
	})
}

// legs returns a batch of one payment, with half a million empty legs.
func legs() []byte {
	wrap := func(field protowire.Number, b []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, field, protowire.BytesType), b)
	}
	const requests, pay, terms, legs = 2, 2, 2, 1
	return wrap(requests, wrap(pay, wrap(terms, bytes.Repeat(wrap(legs, nil), 500_000))))
}

// The long batch is stopped while it is being taken, so that no clock is needed.
func TestALongBatchHoldsUpNobody(t *testing.T) {
	r := newRig(t)
	r.frames = true
	c := r.connect(alice, false).batches.(*framesClient)
	session, decoding := r.door.caller(alice.Terminal).allSessions()[0], make(chan struct{})
	swap := r.door.Poller.Deferred(func() {
		session.decode = func([]byte) *domain.Problem {
			decoding <- struct{}{}
			<-decoding
			return nil
		}
		decoding <- struct{}{}
	})
	swap.Wake()
	<-decoding
	c.Write(frame.Append(nil, frame.Batch, legs()))
	<-decoding
	release := time.AfterFunc(10*time.Second, func() { close(decoding) })
	r.wantServed(bob)
	if !release.Stop() {
		t.Fatal("another terminal waited for it")
	}
	close(decoding)
}

func TestALongBatchWaitsForItsMembersTurn(t *testing.T) {
	r := newRig(t)
	r.frames = true
	turns := netpoll.NewTurns(1)
	r.door.entrances.Store(alice.Terminal.Member(), turns)
	other := netpoll.Turn{Of: turns}
	other.Take()
	s, batch := r.connect(alice, false), new(pb.ClientBatch)
	batch.ProtoReflect().SetUnknown(legs())
	s.Send(batch)
	r.eventually("it waits", turns.Busy)
	r.wantServed(bob)
	other.Give()
	s.responses(1)
}

func TestBytesThatAreDearToDecodeAreCharged(t *testing.T) {
	overBoth(t, func(t *testing.T, r *rig) {
		s, batch := r.connect(alice, false), new(pb.ClientBatch)
		c := r.door.caller(alice.Terminal)
		session, charged := c.allSessions()[0], make(chan time.Duration, 1)
		decode := session.decode
		measured := func(data []byte) *domain.Problem {
			// Under a debt, and seen from one moment, the charge is not paid off while this test waits for a processor.
			c.charge(time.Hour, r.door.now())
			before := c.charge(0, 0)
			defer func() { charged <- c.charge(0, 0) - before }()
			return decode(data)
		}
		r.backend.answerWith(func(k call.Call) call.Answer { // on the goroutine that reads the stream
			session.decode = measured
			return commitAll(k)
		})
		s.do(payRequest(1))

		batch.ProtoReflect().SetUnknown(legs())
		s.Send(batch)
		s.responses(1)
		// No machine decodes it in 5 ms.
		if owed := <-charged; owed < 5*time.Millisecond {
			t.Errorf("it owes %v", owed)
		}
	}, func(c *Config) { c.Limits.Terminal.RequestsPerSecond = 200_000 })
}
