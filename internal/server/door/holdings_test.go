package door

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/ratelimit"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	"github.com/tollgate-clearing/tollgate/internal/server/netpoll"
	"github.com/tollgate-clearing/tollgate/internal/server/wire/wiretest"
	"github.com/tollgate-clearing/tollgate/proto/frame"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func (r *rig) dialAs(who identity.Identity, protocol string) *tls.Conn {
	config := must(r.authority.Issue(who)).ClientTLS()
	config.NextProtos = []string{protocol}
	c := must(tls.Dial("tcp", r.address, config))
	r.Cleanup(func() { c.NetConn().Close() })
	return c
}

// A windowless caller speaks HTTP/2, and opens no window for its answers.
type windowless struct {
	*http2.Framer
	last uint32
}

func (r *rig) dialWindowless(who identity.Identity) *windowless {
	c := r.dialAs(who, "h2")
	go io.Copy(io.Discard, c)
	c.Write([]byte(http2.ClientPreface))
	w := &windowless{Framer: http2.NewFramer(c, nil)}
	w.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})
	return w
}

func (w *windowless) begin(path string, data []byte, end bool) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for name, value := range map[string]string{":method": "POST", ":scheme": "https", ":authority": "tollgate", ":path": path} {
		encoder.WriteField(hpack.HeaderField{Name: name, Value: value, Sensitive: true})
	}
	encoder.WriteField(hpack.HeaderField{Name: "content-type", Value: "application/grpc", Sensitive: true})
	w.last = (w.last + 1) | 1
	w.WriteHeaders(http2.HeadersFrameParam{StreamID: w.last, BlockFragment: block.Bytes(), EndHeaders: true})
	for part := range slices.Chunk(data, 16<<10) {
		w.WriteData(w.last, false, part)
	}
	if end {
		w.WriteData(w.last, true, nil)
	}
}

func withPrefix(m proto.Message) []byte {
	body := must(proto.Marshal(m))
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...)
}

func (r *rig) openCalls(who identity.Identity) int {
	c := r.door.caller(who.Terminal)
	if c == nil {
		return 0
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.calls
}

// doomedLater counts the connections that a sweep would close, if they did nothing for a good while.
func (r *rig) doomedLater(who identity.Identity) int {
	if c := r.door.caller(who.Terminal); c != nil {
		return len(c.sweep(r.door.now()+2*stuckAfter, r.door.Keys.Trust()))
	}
	return 0
}

func (r *rig) heldBy(who identity.Identity) (bytes int64) {
	c := r.door.caller(who.Terminal)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, conn := range c.conns {
		bytes += conn.held.Load()
	}
	return bytes
}

func TestAnUnreadAnswerKeepsItsPlaceAndItsBytes(t *testing.T) {
	const most = 4
	r := newRig(t, func(c *Config) { c.Limits.Terminal.InFlight = most })
	r.backend.answerWith(func(call.Call) call.Answer { return &domain.Value{Data: make([]byte, 4096)} })
	w := r.dialWindowless(alice)
	for range most {
		w.begin(pb.Clearing_Get_FullMethodName, withPrefix(&pb.GetRequest{Resource: &pb.Resource{Name: "a"}}), true)
	}
	r.eventually("all are answered", func() bool {
		return r.metric("requests_total") == most && r.metric("requests_in_flight") == 0 && r.heldBy(alice) > most*(callBytes+4096)
	})
	_, err := r.clearing(alice).Pay(t.Context(), pay(1))
	wantRefusal(t, problemIn(err), pb.Code_CODE_QUOTA)
	r.eventually("it is to be closed", func() bool { return r.doomedLater(alice) == 1 })

	w.WriteRSTStream(1, http2.ErrCodeCancel)
	w.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 16})
	w.WritePing(false, [8]byte{})
	r.eventually("all is given back", func() bool { return r.openCalls(alice) == 0 && r.heldBy(alice) == 0 && r.doomedLater(alice) == 0 })
}

func TestAHalfSentMessageLosesItsConnectionAndAnIdleStreamDoesNot(t *testing.T) {
	hello := withPrefix(&pb.ClientBatch{Hello: &pb.Hello{Listen: true}})
	for name, begin := range map[string]func(*rig){
		"frames":     func(r *rig) { r.dialFrames(alice).Write(documentedHello[:6]) },
		"a header":   func(r *rig) { r.dialFrames(alice).Write(documentedHello[:2]) },
		"a stream":   func(r *rig) { r.dialWindowless(alice).begin(pb.Clearing_Connect_FullMethodName, hello[:6], false) },
		"plain call": func(r *rig) { r.dialWindowless(alice).begin(pb.Clearing_Pay_FullMethodName, nil, false) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.frames = name == "frames"
			r.connect(bob, true).do(payRequest(1))
			begin(r)
			r.eventually("only the one is to be closed", func() bool { return r.doomedLater(alice) == 1 && r.doomedLater(bob) == 0 })
		})
	}
}

func TestHonestCallersEndUpHoldingNothing(t *testing.T) {
	overBoth(t, func(t *testing.T, r *rig) {
		s, plain := r.connect(alice, true), r.clearing(alice)
		for n := range 20 {
			s.send(payRequests(20 * n)...)
			r.door.Invite(alice.Terminal, invitation(paymentID(bob, n)))
			r.door.Notify(alice.Terminal, payment(paymentID(bob, n), domain.Committed))
			s.responses(20 * n)
			must(plain.Pay(t.Context(), pay(n)))
		}
		s.CloseSend()
		s.end()
		r.eventually("all is given back", func() bool { return r.heldBy(alice) == 0 && r.metric("held_bytes") == 0 && r.openCalls(alice) == 0 })
	}, withoutADoorBudget)
}

// Each transport alone would fit.
func TestEveryTransportDrawsOnOneAccount(t *testing.T) {
	r := newRig(t, withoutADoorBudget)
	const each = maxUnfinished * 2 / 5
	part := make([]byte, 120<<10)
	binary.BigEndian.PutUint32(part[1:], maxMessage)
	longest := frame.Append(documentedHello, frame.Batch, make([]byte, maxMessage))
	gateway := identity.Gateway(domain.Terminal(9, 1))
	w := r.dialWindowless(gateway)
	for range each / len(part) {
		w.begin(pb.Clearing_Pay_FullMethodName, part, false)
	}
	for range each / maxMessage {
		r.dialFrames(gateway).Write(longest[:len(longest)-1])
	}
	for range each / maxMessage / 2 {
		fmt.Fprintf(r.dialAs(gateway, "http/1.1"), "POST /tollgate.v1.Clearing/Pay HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", maxMessage, make([]byte, maxMessage-1))
	}
	r.eventually("a connection is closed", func() bool { return r.metric("connections_dropped_total") > 0 })
	r.wantServed(bob)
	r.door.caller(gateway.Terminal).hangUp()
	r.eventually("all is given back", func() bool { return r.metric("held_bytes") == 0 && r.openCalls(gateway) == 0 })
}

func TestTheHeaviestMemberPaysWhenTheDoorIsFull(t *testing.T) {
	r := newRig(t)
	holding := func(member domain.MemberID, bytes int) *conn {
		who := identity.Terminal(domain.Terminal(member, 1))
		r.frames = true
		r.connect(who, false)
		c := r.door.caller(who.Terminal).allSessions()[0].conn
		c.hold(bytes)
		return c
	}
	light, heaviest, heavy := holding(1, maxHeld/8), holding(2, maxHeld*3/8), holding(3, maxHeld/3)
	if light.crowded() || !heaviest.crowded() || !heavy.crowded() || heaviest.under.closed.Load() {
		t.Error("near the bound, the heavy members are to be turned away, and nobody closed")
	}
	last := holding(4, maxHeld/4)
	if !heaviest.under.closed.Load() || light.under.closed.Load() || heavy.under.closed.Load() || last.under.closed.Load() {
		t.Error("at the bound, only the heaviest is to be closed")
	}
}

func TestSlowlyReadAnswersAreCountedByTheirSize(t *testing.T) {
	overBoth(t, func(t *testing.T, r *rig) {
		holder := domain.Lease{Resource: domain.Resource{Name: strings.Repeat("x", 100)}}
		state := &domain.ResourceState{Holders: slices.Repeat([]domain.Lease{holder}, 1000)}
		r.backend.answerWith(func(call.Call) call.Answer { return state })
		s := r.connect(identity.Gateway(alice.Terminal), false)
		s.send(slices.Repeat([]*pb.Request{wiretest.Parse(new(pb.Request), `inspect {resource {name: "a"}}`)}, 600)...)
		r.eventually("the answers are counted", func() bool { return r.metric("held_bytes") > maxUnfinished/4 })
	})
}

func TestAJSONWaitIsCountedAndEndsWithItsConnection(t *testing.T) {
	r := newRig(t)
	r.backend.answerWith(func(call.Call) call.Answer {
		pending := payment(paymentID(alice, 1), domain.Pending)
		pending.Detail = &domain.PaymentDetail{AwaitedVoters: []domain.TerminalID{bob.Terminal}}
		return pending
	})
	c, body := r.dialAs(alice, "http/1.1"), fmt.Sprintf(`{"id": "1.1:1:1:%032d", "wait": true}`, 1)
	fmt.Fprintf(c, "POST /tollgate.v1.Clearing/Status HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	r.eventually("it waits", func() bool { return r.openCalls(alice) == 1 && r.metric("requests_total") == 1 })
	held := r.heldBy(alice)
	c.Write([]byte("P"))
	r.eventually("net/http stops watching", func() bool { return r.heldBy(alice) > held })
	r.door.caller(alice.Terminal).hangUp()
	r.eventually("the call ends", func() bool { return r.openCalls(alice) == 0 })
}

func TestALongMessageWaitsForItsTurnOnlyWhileItsConnectionLasts(t *testing.T) {
	long := pay(1)
	long.Terms.Memo = strings.Repeat("x", 2*maxInline)
	for name, send := range map[string]func(*rig){
		"frames": func(r *rig) {
			c := r.dialFrames(alice)
			c.Write(documentedHello)
			c.Send(&pb.ClientBatch{Requests: []*pb.Request{{Body: &pb.Request_Pay{Pay: long}}}})
		},
		"grpc": func(r *rig) { r.dialWindowless(alice).begin(pb.Clearing_Pay_FullMethodName, withPrefix(long), true) },
		"json": func(r *rig) {
			fmt.Fprintf(r.dialAs(alice, "http/1.1"), "POST /tollgate.v1.Clearing/Pay HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", len(long.Terms.Memo), long.Terms.Memo)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, turns := newRig(t), netpoll.NewTurns(0)
			r.door.entrances.Store(alice.Terminal.Member(), turns)
			send(r)
			r.eventually("it waits", turns.Busy)
			r.door.caller(alice.Terminal).hangUp()
			r.eventually("it gives up", func() bool { return !turns.Busy() })
		})
	}
}

func TestOnlyTheWholeServersHealthCanBeWatched(t *testing.T) {
	health := healthpb.NewHealthClient(newRig(t).dial(alice))
	for name, want := range map[string]codes.Code{"": codes.OK, "x": codes.NotFound, strings.Repeat("x", 2000): codes.InvalidArgument} {
		if _, err := must(health.Watch(t.Context(), &healthpb.HealthCheckRequest{Service: name})).Recv(); status.Code(err) != want {
			t.Errorf("a name of %d bytes got %v", len(name), err)
		}
	}
}

// However late the door runs, it cannot take more than its clock allows.
func TestWhatAsksNoLeaderIsChargedAsRequests(t *testing.T) {
	const rate = 1000
	newID := withPrefix(&pb.NewIdRequest{Anchor: 1})
	for name, c := range map[string]struct {
		cost int
		send func(r *rig, n int)
	}{
		"ids": {1, func(r *rig, n int) {
			w := r.dialWindowless(alice)
			w.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 16})
			w.WriteWindowUpdate(0, 1<<20)
			for range n {
				w.begin(pb.Clearing_NewId_FullMethodName, newID, true)
			}
			w.begin(pb.Clearing_Pay_FullMethodName, withPrefix(pay(1)), true)
		}},
		"control frames": {refusalCost, func(r *rig, n int) {
			w := r.dialWindowless(alice)
			for range n + firstSpare {
				w.WriteWindowUpdate(0, 1)
			}
			w.begin(pb.Clearing_Pay_FullMethodName, withPrefix(pay(1)), true)
		}},
		"unknown paths": {refusalCost, func(r *rig, n int) {
			c, body := r.dialAs(alice, "http/1.1"), `{"account": 1}`
			go io.Copy(io.Discard, c)
			fmt.Fprintf(c, "%sPOST /tollgate.v1.Clearing/GetAccount HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s",
				strings.Repeat("GET / HTTP/1.1\r\nHost: a\r\n\r\n", n), len(body), body)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, func(c *Config) { c.Limits.Terminal.RequestsPerSecond = rate })
			began, n := time.Now(), 2*rate/c.cost
			c.send(r, n)
			r.eventually("the last call is taken", func() bool { return r.metric("requests_total") == 1 })
			if least := ratelimit.Cost(n*c.cost, rate) - budgetBurst; time.Since(began) < least {
				t.Errorf("%d took %v, want at least %v", n, time.Since(began), least)
			}
			if name == "unknown paths" && len(r.door.Rates()) == 0 {
				t.Error("the refusals were not counted")
			}
		})
	}
}

func TestFramesAreFoundHoweverTheyAreCut(t *testing.T) {
	var all bytes.Buffer
	f := http2.NewFramer(&all, nil)
	f.WriteDataPadded(3, false, []byte("abc"), make([]byte, 7))
	f.WriteDataPadded(3, false, nil, []byte{})
	f.WriteSettings()
	f.WriteData(5, true, make([]byte, 300))
	f.WriteRSTStream(7, http2.ErrCodeCancel)
	want := []header{{http2.FrameData, http2.FlagDataPadded, 3, 11, 3}, {http2.FrameData, http2.FlagDataPadded, 3, 1, 0}, {kind: http2.FrameSettings},
		{http2.FrameData, http2.FlagDataEndStream, 5, 300, 300}, {http2.FrameRSTStream, 0, 7, 4, 0}}
	random := rand.New(rand.NewPCG(1, 2))
	for longest := 1; longest < 400; longest++ {
		var s scanner
		var got []header
		for b := all.Bytes(); len(b) > 0; {
			n := min(1+random.IntN(longest), len(b))
			s.scan(b[:n], func(f header) { got = append(got, f) })
			b = b[n:]
		}
		if !slices.Equal(got, want) {
			t.Fatalf("in pieces of up to %d bytes, found %v", longest, got)
		}
	}
}
