package client_test

import (
	"crypto/tls"
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// The API takes such an id for the caller's, so a program may have paid with it and stored it.
func TestAnIDWithNoProposerCanBeReadBack(t *testing.T) {
	id := client.PaymentID{Anchor: 7, Time: 1799150400000, Key: client.NewKey()}
	if read, err := client.ParsePaymentID(id.String()); read != id {
		t.Errorf("%s was read as %s (%v)", id, read, err)
	}
	if _, err := client.ParsePaymentID(client.PaymentID{}.String()); err == nil {
		t.Error("the zero id was read, though terms take it for none")
	}
}

func TestANegativeTimeIsNotTakenForTheDefault(t *testing.T) {
	withFake(t, func(f *fake) {
		c, terms := f.dial(), client.Transfer(7, 8, 1, "EUR")
		terms.VoteTimeout = -time.Second
		_, err := c.Pay(f.within(time.Second), c.NewID(terms), terms)
		f.is(err, client.Malformed, client.ErrRefused)
		_, err = c.Propose(f.within(time.Second), c.NewID(terms), terms)
		f.is(err, client.Malformed, client.ErrRefused)
		_, err = c.Acquire(f.within(time.Second), client.Resource{Name: "job"}, client.LeaseOptions{TTL: -time.Second})
		f.is(err, client.Malformed, client.ErrRefused)
		f.quietFor(time.Second)
	})
}

func TestANegativeAmountMovesNothing(t *testing.T) {
	cluster := localtest.Start(t, localcluster.Options{Replicas: 1})
	localtest.Open(t, cluster, client.AccountRun{First: 7, Count: 3, Owner: 1, Currency: "EUR", OpeningBalance: 10_000})
	c := localtest.Dial(t, cluster, "1.1", client.Config{})
	withFee := client.Transfer(7, 8, -2500, "EUR")
	withFee.Legs[0].Amount -= 10
	withFee.Legs = append(withFee.Legs, client.Leg{Account: 9, Amount: 10, Currency: "EUR"})
	for _, terms := range []client.Terms{
		client.Transfer(7, 8, -2500, "EUR"), client.Transfer(7, 8, math.MinInt64, "EUR"), withFee,
	} {
		p, err := c.Pay(t.Context(), c.NewID(terms), terms)
		if !errors.Is(err, client.BadAmount) || !errors.Is(err, client.ErrRefused) {
			t.Errorf("%v: got %v, %v", terms.Legs, p.State, err)
		}
	}
}

func TestANilRequestIsRefused(t *testing.T) {
	withFake(t, func(f *fake) {
		_, err := f.dial().Do(f.Context(), nil)
		f.is(err, client.Malformed, client.ErrRefused)
	})
}

func TestPayEachSendsProposalsAsTheyWereAtTheCall(t *testing.T) {
	withFake(t, func(f *fake) {
		c := f.dial()
		proposals := []client.Proposal{{ID: id, Terms: client.Terms{VoteTimeout: -1}}, {ID: id, Terms: client.Transfer(7, 8, 1, "EUR")}}
		go c.PayEach(f.Context(), proposals, func(int, client.Result) { proposals[1].Terms.Legs[1].Account = 9 })
		f.equal(f.next("pay").GetPay().Terms.Legs[1].Account, 8)
	})
}

// net/http adds its protocols to the settings that it is given, and a program may give the same ones to both.
func TestGRPCOffersOnlyItsOwnProtocol(t *testing.T) {
	authority := must(identity.NewAuthority("ours"))
	settings := must(authority.Issue(identity.Terminal(domain.Terminal(1, 1)))).ClientTLS()
	settings.NextProtos = []string{"h2", "http/1.1"}
	listener, offered := bufconn.Listen(1<<16), make(chan []string, 1)
	go func() {
		door := &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			offered <- hello.SupportedProtos
			return nil, errors.New("that is enough")
		}}
		tls.Server(must(listener.Accept()), door).Handshake()
	}()
	client.GRPCCredentials(settings).ClientHandshake(t.Context(), client.ServerName, must(listener.Dial()))
	if got := <-offered; !slices.Equal(got, []string{"h2"}) {
		t.Errorf("it offered %q", got)
	}
}
