package client_test

import (
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func caOf(t *testing.T, a *identity.Authority) []byte {
	dir := t.TempDir()
	if err := a.Trust().Save(dir); err != nil {
		t.Fatal(err)
	}
	return must(os.ReadFile(filepath.Join(dir, identity.AuthorityFile)))
}

func TestAReceiptSaysWhatMovedHoweverOldThePaymentIs(t *testing.T) {
	ctx, f := t.Context(), startForgetful(t)
	ca, payee := caOf(t, f.cluster.Authority), f.voter
	paid := f.propose(f.payer, client.Transfer(1, 2, 10, "EUR"))
	short := f.propose(f.payer, client.Transfer(1, 2, 2*opening, "EUR"))
	hold := client.Transfer(3, 4, 50, "EUR")
	hold.CaptureWithin = time.Hour
	held := f.propose(f.stranger, hold)
	if _, err := f.stranger.Receipt(ctx, held); !errors.Is(err, client.Busy) {
		t.Errorf("an open authorisation gave %v", err)
	}
	must(f.stranger.CapturePart(ctx, held, 20))

	check := func() (proved []client.Payment) {
		for _, test := range []struct {
			asker *client.Client
			id    client.PaymentID
			moved []int64
		}{{f.payer, paid, []int64{-10, 10}}, {payee, paid, []int64{-10, 10}}, {f.payer, short, nil}, {f.stranger, held, []int64{-20, 20}}} {
			proof := must(must(test.asker.Receipt(ctx, test.id)).Verify(ca))
			var moved []int64
			for _, leg := range proof.Posted {
				moved = append(moved, leg.Amount)
			}
			if proof.ID != test.id || !slices.Equal(moved, test.moved) || proof.Committed() != (moved != nil) || len(proof.Detail.Terms.Legs) != 2 {
				t.Errorf("%v got %+v, and %v moved", test.asker.Self(), proof, test.moved)
			}
			proved = append(proved, proof.Payment)
		}
		if _, err := f.stranger.Receipt(ctx, paid); !errors.Is(err, client.NotFound) {
			t.Errorf("a stranger got %v", err)
		}
		return proved
	}
	fresh := check()
	f.awaitDeletion()
	if sealed := check(); !reflect.DeepEqual(sealed, fresh) {
		t.Errorf("the receipts said %+v, and now say %+v", fresh, sealed)
	}
}

func statementAt(signed, decided time.Time, state pb.State) []byte {
	payment := &pb.Payment{State: state, Detail: &pb.PaymentDetail{DecidedAtUs: decided.UnixMicro()}}
	return must(proto.Marshal(&pb.ReceiptStatement{Payment: payment, SignedAtUs: signed.UnixMicro()}))
}

// signAs does what the holder of any key can.
func signAs(who *identity.Credentials, label string, statement []byte) client.Receipt {
	pair := must(who.ClientTLS().GetClientCertificate(nil))
	digest := sha256.Sum256(append([]byte(label), statement...))
	return client.Receipt{Statement: statement, Certificate: pair.Certificate[0],
		Signature: must(pair.PrivateKey.(crypto.Signer).Sign(rand.Reader, digest[:], crypto.SHA256))}
}

func TestOnlyAServerInGoodStandingMakesAReceipt(t *testing.T) {
	const label = "Tollgate receipt 1\x00"
	authority, now := must(identity.NewAuthority("ours")), time.Now()
	server, revoked := must(authority.Issue(identity.Server(1))), must(authority.Issue(identity.Server(2)))
	ca := caOf(t, must(authority.Revoke(2)))
	good, later := statementAt(now, now, pb.State_STATE_COMMITTED), server.Expires.Add(time.Second)
	must(signAs(server, label, good).Verify(ca))
	earlier := must(x509.ParseCertificate(signAs(server, label, good).Certificate)).NotBefore.Add(-time.Second)
	if age := now.Sub(earlier); age > 368*24*time.Hour {
		t.Errorf("a new certificate has been valid for %v", age)
	}

	altered := signAs(server, label, statementAt(now, now, pb.State_STATE_ABORTED))
	altered.Statement = good
	borrowed := signAs(must(authority.Issue(identity.Operator(1))), label, good)
	borrowed.Certificate = signAs(server, label, good).Certificate
	for name, test := range map[string]struct {
		client.Receipt
		want string
	}{
		"a terminal":                {signAs(must(authority.Issue(identity.Terminal(domain.Terminal(1, 1)))), label, good), "not a server"},
		"a gateway":                 {signAs(must(authority.Issue(identity.Gateway(domain.Terminal(1, 1)))), label, good), "not a server"},
		"an operator":               {signAs(must(authority.Issue(identity.Operator(1))), label, good), "not a server"},
		"a namesake's server":       {signAs(must(must(identity.NewAuthority("ours")).Issue(identity.Server(1))), label, good), "not from an authority"},
		"a revoked server":          {signAs(revoked, label, good), "revoked"},
		"another statement":         {altered, "does not match"},
		"a server's certificate":    {borrowed, "does not match"},
		"a signature for other use": {signAs(server, "", good), "does not match"},
		"no outcome":                {signAs(server, label, statementAt(now, now, pb.State_STATE_AUTHORISED)), "no outcome"},
		"signed after the expiry":   {signAs(server, label, statementAt(later, now, pb.State_STATE_COMMITTED)), "dates"},
		"signed before the start":   {signAs(server, label, statementAt(earlier, now, pb.State_STATE_COMMITTED)), "dates"},
		"decided after the expiry":  {signAs(server, label, statementAt(now, later, pb.State_STATE_COMMITTED)), "dates"},
		"nothing":                   {client.Receipt{}, "no certificate"},
	} {
		if _, err := test.Verify(ca); !errors.Is(err, client.ErrBadReceipt) || !strings.Contains(err.Error(), test.want) {
			t.Errorf("%s: got %v, want %q", name, err, test.want)
		}
	}
}

func TestAReceiptOutlivesItsCertificateAndItsAuthority(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		authority := must(identity.NewAuthority("ours"))
		keeper, then := must(authority.Issue(identity.Server(1))).Keeper(), time.Now()
		receipt := client.Receipt{Statement: statementAt(then, then, pb.State_STATE_COMMITTED)}
		var err error
		receipt.Signature, receipt.Certificate, err = keeper.SignReceipt(receipt.Statement, then, then)
		if err != nil {
			t.Fatal(err)
		}
		for range 3 {
			time.Sleep(10 * identity.DefaultValidity)
			authority = must(must(authority.Successor()).Retire())
		}
		if proof := must(receipt.Verify(caOf(t, authority))); !proof.RetiredAuthority || proof.Server != 1 || !proof.Signed.Equal(then) {
			t.Errorf("thirty years later it proves %+v", proof)
		}
		if _, _, err := keeper.SignReceipt(receipt.Statement, time.Now(), then); err == nil {
			t.Error("a server whose certificate has expired signed a receipt that nobody would accept")
		}
	})
}

func TestARetiredAuthorityVouchesOnlyForTheServersThatItHadCertified(t *testing.T) {
	const label = "Tollgate receipt 1\x00"
	dir, statement := t.TempDir(), statementAt(time.Now(), time.Now(), pb.State_STATE_COMMITTED)
	first := must(identity.NewAuthority("ours"))
	genuine := signAs(must(first.Issue(identity.Server(1))), label, statement)
	if err := first.Save(dir); err != nil {
		t.Fatal(err)
	}
	forged := signAs(must(must(identity.LoadAuthority(dir)).Issue(identity.Server(1))), label, statement)

	own := must(identity.LoadAuthority(dir))
	for name, next := range map[string]*identity.Authority{"rotated": must(must(own.Successor()).Retire()), "replaced": must(own.Replacement("new"))} {
		ca := caOf(t, must(next.Revoke(7)))
		if _, err := genuine.Verify(ca); err != nil {
			t.Errorf("%s: a genuine receipt got %v", name, err)
		}
		if _, err := forged.Verify(ca); !errors.Is(err, client.ErrBadReceipt) {
			t.Errorf("%s: a thief's receipt got %v", name, err)
		}
	}
}
