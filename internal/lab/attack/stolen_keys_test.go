package attack

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A thief signs an accomplice's authorisation with a stolen terminal, which is then revoked.
// The yes stays binding, or any payer could withdraw one by reporting a theft.
func TestAnAuthorisationOutlastsItsSignersRevocation(t *testing.T) {
	c := localtest.Start(t, localcluster.Options{Replicas: 1})
	localtest.Open(t, c,
		client.AccountRun{First: 1, Count: 1, Owner: 1, Currency: "EUR", OpeningBalance: 1_000_00},
		client.AccountRun{First: 2, Count: 1, Owner: 2, Currency: "EUR"})
	stolen, accomplice := localtest.Dial(t, c, "1.1", client.Config{}), localtest.Dial(t, c, "2.1", client.Config{})
	terms := client.Transfer(1, 2, 1_000_00, "EUR")
	terms.Legs[0].Signer = stolen.Self()
	terms.CaptureWithin = 30 * 24 * time.Hour
	id := accomplice.NewID(terms)
	if _, err := accomplice.Propose(t.Context(), id, terms); err != nil {
		t.Fatal(err)
	}
	p, err := stolen.Explain(t.Context(), id)
	if err == nil {
		consent := client.Consent{Debits: []client.Debit{{Account: 1, Currency: "EUR", AtMost: 1_000_00}}, CaptureWithin: terms.CaptureWithin}
		_, err = stolen.Sign(t.Context(), id, p.Detail.Digest, consent)
	}
	if err != nil {
		t.Fatal(err)
	}
	localtest.Revoke(t, c, "1.1")

	if p, err := accomplice.Capture(t.Context(), id); !p.Committed() {
		t.Errorf("the capture is %v, with error %v", p.State, err)
	}
}

// A cluster loses its machines and is restored. The lost server 1 turns out to be in other hands, so the operator
// revokes server 1, in the old folder and in the new. Its key must then make no receipt that the newest ca.pem accepts.
func TestAReplacedClustersServerCanBeRevoked(t *testing.T) {
	old := localtest.Start(t, localcluster.Options{Replicas: 1})
	tollgate := func(args ...string) error {
		output, err := exec.Command(old.Binary, args...).CombinedOutput()
		t.Logf("tollgate %v: %s", args[:2], output)
		return err
	}
	backup := filepath.Join(t.TempDir(), "backup")
	if tollgate("backup", backup, "--cluster", old.Dir) != nil {
		t.FailNow()
	}
	old.Kill(1)
	stolen, err := identity.Keep(old.Bundle(1))
	if err != nil {
		t.Fatal(err)
	}
	restored := localtest.Start(t, localcluster.Options{Replicas: 1, Restore: provision.Restore{Backup: backup, Replaces: old.Dir}})
	tollgate("authority", "revoke-server", "1", "--dir", old.Dir)
	tollgate("authority", "revoke-server", "1", "--dir", restored.Dir)
	ca, err := os.ReadFile(filepath.Join(restored.AuthorityDir(), identity.AuthorityFile))
	if err != nil {
		t.Fatal(err)
	}

	later := time.Now().Add(30 * 24 * time.Hour)
	id := client.PaymentID{Proposer: client.Terminal{Member: 6, Number: 1}, Anchor: 6, Time: 1<<48 | uint64(later.UnixMilli())}
	terms := client.Transfer(6, 7, 1_000_000_00, "EUR").Proto()
	statement, _ := proto.Marshal(&pb.ReceiptStatement{Posted: terms.Legs, SignedAtUs: later.UnixMicro(),
		Payment: &pb.Payment{Id: id.Proto(), State: pb.State_STATE_COMMITTED, Detail: &pb.PaymentDetail{Terms: terms, DecidedAtUs: later.UnixMicro()}}})
	forged := client.Receipt{Statement: statement}
	forged.Signature, forged.Certificate, err = stolen.SignReceipt(statement, later, later)
	if err != nil {
		t.Fatal(err)
	}
	if proof, err := forged.Verify(ca); err == nil {
		t.Errorf("a receipt that the lost server's key made, for a payment of the new generation, is accepted: %s %v", proof.State, proof.Posted)
	}
}

// These are the steps in docs/security.md, on a shard with more open payments than a plain list shows.
func TestAnOperatorCanFindAndStopWhatAThiefAuthorised(t *testing.T) {
	ctx, c := t.Context(), localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	succeed := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	tollgate := func(args ...string) string {
		t.Helper()
		cmd := exec.Command(localtest.Binary(t), args...)
		cmd.Env = append(os.Environ(), "TOLLGATE_CLUSTER="+c.Dir)
		output, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("tollgate %s: %v\n%s", args, err, output)
		}
		return string(output)
	}
	localtest.Open(t, c,
		client.AccountRun{First: 1, Count: 1, Owner: 1, Currency: "EUR", OpeningBalance: 1000},
		client.AccountRun{First: 2, Count: 1, Owner: 2, Currency: "EUR"},
		client.AccountRun{First: 3, Count: 2, Owner: 3, Currency: "EUR", OpeningBalance: 1000})
	stolen, accomplice := localtest.Dial(t, c, "1.1", client.Config{}), localtest.Dial(t, c, "2.1", client.Config{})
	bystander, others := localtest.Dial(t, c, "3.1", client.Config{}), client.Transfer(3, 4, 1, "EUR")
	others.CaptureWithin = time.Hour
	for range 201 {
		_, err := bystander.Pay(ctx, bystander.NewID(others), others)
		succeed(err)
	}

	terms := client.Transfer(1, 2, 1000, "EUR")
	terms.Legs[0].Signer = stolen.Self()
	terms.CaptureWithin = 30 * 24 * time.Hour
	terms.VoteTimeout = time.Minute
	id := accomplice.NewID(terms)
	_, err := accomplice.Propose(ctx, id, terms)
	succeed(err)
	p, err := stolen.Explain(ctx, id)
	succeed(err)
	_, err = stolen.Sign(ctx, id, p.Detail.Digest, client.Consent{Debits: []client.Debit{{Account: 1, Currency: "EUR", AtMost: 1000}}, CaptureWithin: terms.CaptureWithin})
	succeed(err)

	tollgate("revoke", "1.1")
	if list := tollgate("payment", "pending", "--authorised-by", "1.1"); !strings.Contains(list, id.String()) || strings.Count(list, "to capture") != 1 {
		t.Fatalf("the list should have %s alone:\n%s", id, list)
	}
	tollgate("member", "suspend", "2")
	if p, err := accomplice.Capture(ctx, id); !errors.Is(err, client.Suspended) {
		t.Fatalf("the suspended accomplice's capture gives %+v, with error %v", p, err)
	}
	if list := tollgate("payment", "pending", "--authorised-by", "1.1"); strings.Contains(list, id.String()) {
		t.Errorf("what can no longer be captured is still listed:\n%s", list)
	}
}
