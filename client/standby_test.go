package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// dialWithStandby returns a listener at server 1, and its two streams.
func (f *fake) dialWithStandby() (c *client.Client, main, standby *stream) {
	f.Helper()
	f.with(func() { f.standbys, f.config.Listen = true, true })
	c = f.dial()
	time.Sleep(time.Second)
	f.streamCount(2)
	f.with(func() {
		main, standby = f.streams[0], f.streams[1]
		f.equal(standby.hellos, []*pb.Hello{{StandbyFor: 1}})
	})
	return c, main, standby
}

func (f *fake) streamCount(want int) {
	f.Helper()
	f.with(func() { f.equal(len(f.streams), want) })
}

func TestAStandbyTakesOverAtOnceAndIsReplacedMuchLater(t *testing.T) {
	shorttest.Skip(t)
	for name, lose := range map[string]func(main, standby *stream){
		"crash": func(main, _ *stream) { main.crash() },
		"leave": func(main, _ *stream) { main.send(&pb.ServerBatch{Leave: true}) },
	} {
		t.Run(name, func(t *testing.T) {
			withFake(t, func(f *fake) {
				c, main, standby := f.dialWithStandby()
				lose(main, standby)
				f.with(func() { f.equal(standby.hellos[1:], []*pb.Hello{{Listen: true}}) })
				f.equal(c.Server(), standby.server)

				time.Sleep(9 * time.Second)
				f.streamCount(2)
				time.Sleep(time.Minute)
				f.streamCount(3)
				f.equal(f.newest().hellos, []*pb.Hello{{StandbyFor: standby.server}})
			})
		})
	}
}

func TestAStandbyThatIsToldToTakeOverChangesPlacesWithTheMainStream(t *testing.T) {
	shorttest.Skip(t)
	withFake(t, func(f *fake) {
		c, main, standby := f.dialWithStandby()
		standby.send(&pb.ServerBatch{TakeOver: true})
		f.with(func() {
			f.equal(standby.hellos[1:], []*pb.Hello{{Listen: true, StandbyAt: main.server}})
			f.equal(main.hellos[1:], []*pb.Hello{{Listen: true, StandbyAt: standby.server}, {StandbyFor: standby.server}})
		})
		f.equal(c.Server(), standby.server)
		time.Sleep(time.Minute)
		f.streamCount(2)
	})
}

func TestACallThatAStandbyTakesOverIsNeverRefused(t *testing.T) {
	withFake(t, func(f *fake) {
		c, _, standby := f.dialWithStandby()
		result := pay(f.Context(), c)
		f.next("pay")
		told := time.Now()
		standby.send(&pb.ServerBatch{TakeOver: true})
		again := f.next("pay")
		if again.stream != standby || time.Since(told) > 100*time.Millisecond {
			f.Fatalf("it was sent again to server %d after %v", again.server, time.Since(told))
		}
		again.refuse(client.NotPermitted)
		_, err := result()
		f.is(err, client.ErrUnknown)
	})
}

// After a swap the old stream stays open, so both copies of a call may be answered.
func TestARefusalOfACallsFirstCopyIsNotItsAnswer(t *testing.T) {
	shorttest.Skip(t)
	withFake(t, func(f *fake) {
		c, _, standby := f.dialWithStandby()
		result := pay(f.Context(), c)
		first := f.next("pay")
		standby.send(&pb.ServerBatch{TakeOver: true})
		second := f.next("pay")
		first.refuse(client.NotPermitted)
		time.Sleep(10 * time.Millisecond)
		second.state(client.Committed)
		f.equal(must(result()).State, client.Committed)
	})
}

func TestALeaseIsNotTimedFromACopyThatWasSentAfterItsGrant(t *testing.T) {
	shorttest.Skip(t)
	withFake(t, func(f *fake) {
		c, _, standby := f.dialWithStandby()
		result := acquire(f.Context(), c, client.LeaseOptions{NoRenewal: true})
		first, granted := f.next("acquire"), time.Now()
		time.Sleep(time.Second)
		standby.send(&pb.ServerBatch{TakeOver: true})
		second := f.next("acquire")
		left := 10*time.Second - time.Since(granted)
		first.grant(5, 10*time.Second)
		time.Sleep(10 * time.Millisecond)
		second.grant(5, left)
		f.endsJustBefore(must(result()).Context(), granted.Add(10*time.Second))
	})
}

func TestALeaseIsNotTimedFromACopyThatWasSentAfterItsRenewal(t *testing.T) {
	shorttest.Skip(t)
	withFake(t, func(f *fake) {
		c, _, standby := f.dialWithStandby()
		result := acquire(f.Context(), c, client.LeaseOptions{})
		f.next("acquire").grant(5, 10*time.Second)
		lease := must(result())
		first, renewed := f.next("renew"), time.Now()
		time.Sleep(time.Second)
		standby.send(&pb.ServerBatch{TakeOver: true})
		f.next("renew")
		first.renewed(10 * time.Second)
		<-lease.Context().Done()
		if held := time.Since(renewed); held >= 10*time.Second {
			f.Fatalf("it was held for %v after a renewal for 10 s", held)
		}
	})
}

func TestAnIdleClientLeavesAPromotedStandbyThatIsSilent(t *testing.T) {
	shorttest.Skip(t)
	withFake(t, func(f *fake) {
		c, main, standby := f.dialWithStandby()
		f.with(func() { f.frozen[standby.server] = true })
		main.crash()
		time.Sleep(1500 * time.Millisecond)
		if c.Server() == standby.server {
			f.Fatal("it stayed")
		}
	})
}

func TestAnIdleClientThatWaitsForAStandbyLeavesAFrozenServer(t *testing.T) {
	shorttest.Skip(t)
	withFake(t, func(f *fake) {
		c, main, standby := f.dialWithStandby()
		standby.crash()
		time.Sleep(time.Second)
		f.with(func() { f.frozen[main.server] = true })
		time.Sleep(8 * time.Second) // the next standby is not due yet
		if c.Server() == main.server {
			f.Fatal("it stayed")
		}
	})
}

func TestAnIdleClientThatWaitsForAStandbyBearsASlowServer(t *testing.T) {
	shorttest.Skip(t)
	withFake(t, func(f *fake) {
		c, main, standby := f.dialWithStandby()
		main.send(&pb.ServerBatch{})
		standby.crash()
		f.with(func() { f.frozen[main.server] = true })
		time.Sleep(6 * time.Second) // which is 2 s after its ping
		main.send(&pb.ServerBatch{})
		time.Sleep(2 * time.Second)
		f.streamCount(2)
		f.equal(c.Server(), main.server)
	})
}

func TestAStandbyThatMustLeaveIsReplaced(t *testing.T) {
	shorttest.Skip(t)
	withFake(t, func(f *fake) {
		c, _, standby := f.dialWithStandby()
		standby.send(&pb.ServerBatch{Leave: true, TakeOver: true})
		time.Sleep(time.Minute)
		f.streamCount(3)
		f.equal(c.Server(), 1)
	})
}

func TestSomeClientsKeepNoStandby(t *testing.T) {
	shorttest.Skip(t)
	for _, config := range []client.Config{{}, {Listen: true, NoStandby: true}, {Listen: true, OnlyThese: true}} {
		withFake(t, func(f *fake) {
			f.with(func() { f.standbys = true })
			f.config.Listen = config.Listen
			f.config.NoStandby = config.NoStandby
			f.config.OnlyThese = config.OnlyThese
			f.dial()
			time.Sleep(2 * time.Minute)
			f.streamCount(1)
		})
	}
}

// Nothing but its standby can tell this voter anything: a frozen server's kernel answers keepalives.
func TestAnIdleVoterIsInvitedWhileItsServerIsFrozen(t *testing.T) {
	c := realCluster(t)
	voter := localtest.Dial(t, c, "1.2", client.Config{Vote: func(context.Context, client.Invitation) (bool, error) { return true, nil }})
	var servers []*client.Server
	for _, door := range c.Config.Doors() {
		server := must(client.OpenServer(door, client.Config{TLS: c.Operator.ClientTLS()}))
		t.Cleanup(server.Close)
		servers = append(servers, server)
	}
	localtest.Eventually(t, func(ctx context.Context) error {
		for _, server := range servers {
			if state, _ := server.Describe(ctx); state.Metrics["standbys"] > 0 {
				return nil
			}
		}
		return errors.New("the voter has no standby")
	})

	frozen := domain.MachineID(voter.Server())
	payer := localtest.Dial(t, c, "1.1", client.Config{First: c.Config.Server(frozen%3 + 1).Door})
	c.Freeze(frozen)
	defer c.Thaw(frozen)
	voted := terms
	voted.Voters = []client.Terminal{voter.Self()}
	if p, err := payer.Pay(t.Context(), payer.NewID(voted), voted); !p.Committed() {
		t.Fatal(p, err)
	}
}
