package door

import (
	"crypto/tls"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

var alicesGateway = identity.Gateway(domain.Terminal(1, 9))

// gatewaysWait returns how long a busy gateway of Alice's member would now be left unread.
func (r *rig) gatewaysWait() time.Duration {
	c := r.door.newCaller(alicesGateway)
	r.door.chargeCredit(c, 100, r.door.now())
	return r.door.creditWait(c)
}

func TestAFrameThatIsNeverReadCostsItsMemberNothing(t *testing.T) {
	r := newRig(t)
	config := must(r.authority.Issue(alice)).ClientTLS()
	config.NextProtos = []string{"h2"}
	c := must(tls.Dial("tcp", r.address, config))
	defer c.Close()
	const settings = byte(http2.FrameSettings)
	must(c.Write(slices.Concat([]byte(http2.ClientPreface), []byte{0, 0, 0, settings, 0, 0, 0, 0, 0}, []byte{255, 255, 255, settings, 0, 0, 0, 0, 0})))
	io.Copy(io.Discard, c)
	if wait := r.gatewaysWait(); wait > 0 {
		t.Errorf("its member's gateway waits %v", wait)
	}
}

func TestOneCallerPutsItsMemberOnlySoFarInDebtAndARevokedOneNotAtAll(t *testing.T) {
	for revoked, most := range map[bool]time.Duration{false: time.Second, true: 0} {
		r := newRig(t)
		r.connect(alice, false)
		c := r.door.caller(alice.Terminal)
		if revoked {
			r.door.Evict(alice.Terminal)
		}
		now := r.door.now()
		for range 100 {
			r.door.chargeCredit(c, 1<<24, now)
		}
		if wait := r.gatewaysWait(); wait > most {
			t.Errorf("revoked is %v: its member's gateway waits %v", revoked, wait)
		}
	}
}

func TestATillThatIsOverItsRateNarrowsNoOtherWindow(t *testing.T) {
	r := newRig(t)
	r.frames = true
	gateway, till := r.connect(alicesGateway, false), r.connect(alice, false)
	// It is read four times a second, so its batches wait for up to three.
	const batches, each = 16, 1000
	go func() {
		for range batches {
			till.send(payRequests(each)...)
		}
	}()
	till.responses(batches * each)
	gateway.send()
	if got := must(gateway.Recv()); got.BehindMs > 1000 { // a crowded machine may be a little behind
		t.Errorf("its member's gateway is told {%v}", got)
	}
}

func TestACallerMayOpenAllItsConnectionsAtOnce(t *testing.T) {
	r := newRig(t)
	r.frames = true
	r.runUpDebt(1)
	for who, limits := range map[identity.Identity]domain.CallerLimits{alice: r.door.Limits.Terminal, alicesGateway: r.door.Limits.Gateway} {
		var opening sync.WaitGroup
		for range limits.Connections {
			opening.Go(func() { r.connect(who, false) })
		}
		opening.Wait()
	}
	if n := r.metric("out_of_credit_total"); n > 0 {
		t.Errorf("%d connections had to wait", n)
	}
}

func TestAHandshakeWaitsOnlyUntilItsMemberHasCredit(t *testing.T) {
	r := newRig(t)
	r.frames = true
	r.connect(alice, false)
	r.runUpDebt(1)
	c := r.door.caller(alice.Terminal)
	c.mu.Lock()
	c.handshakes.Charge(r.door.now(), time.Hour)
	c.mu.Unlock()
	began, s := time.Now(), r.dialFrames(alice)
	must(s.Write(documentedHello))
	r.eventually("it waits", func() bool { return r.metric("out_of_credit_total") > 0 })
	r.door.refundCredit(c, 1<<30+1<<20, nil)
	must(s.Recv())
	if took := time.Since(began); took >= longestWelcome {
		t.Errorf("it was welcomed after %v", took)
	}
}

func TestHandshakesRunUpOnlySoMuchDebt(t *testing.T) {
	c := new(caller)
	c.setLimits(domain.DefaultLimits().Terminal)
	for range 100_000 {
		if wait := c.chargeHandshake(0); wait > longestDebt {
			t.Fatalf("it must wait %v", wait)
		}
	}
}

func TestTheTimeThatAPlainCallWasLeftUnreadCountsTowardsItsDeadline(t *testing.T) {
	r := newRig(t)
	r.connect(alice, false)
	const debt = 2 * time.Second
	paidAt := time.Now().Add(debt)
	r.door.caller(alice.Terminal).charge(budgetBurst+debt, r.door.now())
	config := must(r.authority.Issue(alice)).ClientTLS()
	config.NextProtos = nil
	c := must(tls.Dial("tcp", r.address, config))
	defer c.Close()
	must(io.WriteString(c, "POST /tollgate.v1.Clearing/GetAccount HTTP/1.0\r\nContent-Length: 13\r\n\r\n{\"account\":1}"))
	r.eventually("it rests, unless this test is late", func() bool { return sleepers() > 0 || time.Now().After(paidAt) })
	unread := time.Until(paidAt)
	io.Copy(io.Discard, c)
	r.backend.with(func() {
		if r.backend.waited < unread/2 {
			t.Errorf("a call lay unread for %v, and was said to have waited %v", unread, r.backend.waited)
		}
	})
}

func TestEachConnectionHasTheRoleInItsOwnCertificate(t *testing.T) {
	gateway := identity.Gateway(alice.Terminal)
	for _, order := range [][]identity.Identity{{alice, gateway}, {gateway, alice}} {
		r := newRig(t)
		streams := []stream{r.connect(order[0], false), r.connect(order[1], false)}
		c := r.door.caller(alice.Terminal)
		if got := *c.limits.Load(); got != r.door.Limits.Gateway {
			t.Errorf("after %v, the limits are %+v", order, got)
		}
		for i, who := range order {
			r.backend.answerWith(func(k call.Call) call.Answer {
				if k.Gateway != (who == gateway) {
					t.Errorf("after %v, %v made the call %+v", order, who, k)
				}
				return commitAll(k)
			})
			streams[i].do(payRequest(1))
			must(r.clearing(who).Pay(t.Context(), pay(1)))
			s := r.open(who)
			s.Send(&pb.ClientBatch{Hello: &pb.Hello{Listen: true, ForMember: true}})
			if _, err := s.Recv(); (err == nil) != (who == gateway) {
				t.Errorf("after %v, %v listened for its member, and got %v", order, who, err)
			}
		}
		c.mu.Lock()
		conns := slices.Clone(c.conns)
		c.mu.Unlock()
		for _, conn := range conns {
			if conn.role == identity.RoleGateway {
				conn.drop()
			}
		}
		if got := *c.limits.Load(); got != r.door.Limits.Terminal {
			t.Errorf("with the gateway gone, the limits are %+v", got)
		}
	}
}

func TestNewLimitsReachACallerThatIsConnected(t *testing.T) {
	r := newRig(t)
	r.connect(alice, false)
	limits := domain.DefaultLimits()
	limits.Terminal.InFlight = 7
	r.door.SetLimits(limits)
	if got := *r.door.caller(alice.Terminal).limits.Load(); got != limits.Terminal {
		t.Errorf("its limits are %+v", got)
	}
	if window := r.connect(bob, false).welcome.Window; window != 7 {
		t.Errorf("a new caller's window is %d", window)
	}
}
