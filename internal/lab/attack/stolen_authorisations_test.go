package attack

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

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
