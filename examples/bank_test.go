//go:build integration

package examples

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

var bankGateways = map[string][]string{"java": {"java", "bank/Gateway.java"}, "python": {"python3", "bank/gateway.py"}}

// A bank is member 1, whose customer has account 1. The shop is member 2.
type bank struct {
	*testing.T
	cluster *localcluster.Cluster
	records string
	shop    *client.Client
}

func newBank(t *testing.T) *bank {
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 3})
	localtest.Open(t, c,
		client.AccountRun{First: 1, Count: 1, Owner: 1, Currency: "EUR", OpeningBalance: 1_000_000},
		client.AccountRun{First: 2, Count: 1, Owner: 2, Currency: "EUR"},
		client.AccountRun{First: 3, Count: 1, Owner: 1, Currency: "EUR", OpeningBalance: 1_000_000},
		client.AccountRun{First: 4, Count: 1, Owner: 3, Currency: "EUR"},
		client.AccountRun{First: 5, Count: 1, Owner: 2, Currency: "EUR", OpeningBalance: 100})
	b := &bank{T: t, cluster: c, records: t.TempDir(), shop: localtest.Dial(t, c, "2.1", client.Config{})}
	b.check(os.Mkdir(filepath.Join(b.records, "orders"), 0o700))
	return b
}

func (b *bank) check(err error) {
	b.Helper()
	if err != nil {
		b.Error(err)
	}
}

func (b *bank) start(language, gateway string) (kill func()) {
	program := bankGateways[language]
	must(os.Stat(program[1])) // so that Go's cache of test results knows of it
	cmd := exec.CommandContext(b.Context(), program[0], slices.Concat(program[1:], []string{localtest.EnrolGateway(b, b.cluster, gateway), b.records}, b.cluster.Config.Doors())...)
	cmd.Stderr = b.Output()
	if err := cmd.Start(); err != nil {
		b.Fatal(err)
	}
	kill = sync.OnceFunc(func() {
		cmd.Process.Kill()
		cmd.Wait()
	})
	b.Cleanup(kill)
	return kill
}

// approve has the bank approve an order, and returns the terms that it is for.
func (b *bank) approve(reference string) client.Terms {
	b.check(os.WriteFile(filepath.Join(b.records, "orders", reference), []byte("1 2 100 EUR\n"), 0o600))
	terms := client.Transfer(1, 2, 100, "EUR")
	terms.Legs[0].Signer = client.Member(1)
	terms.Reference = reference
	terms.Memo = `"}], \ é`
	terms.VoteTimeout = time.Minute
	return terms
}

func (b *bank) pay(terms client.Terms) client.Payment {
	return must(b.shop.Pay(b.Context(), b.shop.NewID(terms), terms))
}

func (b *bank) sell(reference string) {
	if p := b.pay(b.approve(reference)); !p.Committed() {
		b.Errorf("%s: %+v", reference, p)
	}
}

func (b *bank) awaitOutcome(reference, want string) {
	b.Helper()
	localtest.Eventually(b, func(context.Context) error {
		if got, _ := os.ReadFile(filepath.Join(b.records, "outcomes", reference)); string(got) != want {
			return fmt.Errorf("%s is recorded as %q, and not %s", reference, got, want)
		}
		return nil
	})
}

func TestABanksGatewaySignsOnlyWhatTheBankApprovedWhicheverDoorIsKilled(t *testing.T) {
	for language := range bankGateways {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			b := newBank(t)
			b.start(language, "1.1")
			b.sell("first")
			b.awaitOutcome("first", "committed")

			gift := client.Transfer(2, 1, 100, "EUR")
			sale := b.pay(gift).ID

			for what, change := range map[string]func(*client.Terms){
				"an order that was paid": func(t *client.Terms) { t.Reference = "first" },
				"no order":               func(t *client.Terms) { t.Reference = "../orders/other" },
				"a higher price":         func(t *client.Terms) { t.Legs[0].Amount, t.Legs[1].Amount = -101, 101 },
				"a long hold":            func(t *client.Terms) { t.CaptureWithin = time.Hour },
				"a refund":               func(t *client.Terms) { t.Refunds = sale },
				"a second debit": func(t *client.Terms) {
					t.Legs[1].Amount++
					t.Legs = append(t.Legs, client.Leg{Account: 3, Amount: -1, Currency: "EUR", Signer: client.Member(1)})
				},
				"most of it for a stranger": func(t *client.Terms) {
					t.Legs[1].Amount = 1
					t.Legs = append(t.Legs, client.Leg{Account: 4, Amount: 99, Currency: "EUR"})
				},
				"a credit that two debits pay for": func(t *client.Terms) {
					t.Legs = append(t.Legs, client.Leg{Account: 3, Amount: 100, Currency: "EUR"}, client.Leg{Account: 5, Amount: -100, Currency: "EUR"})
				},
				"the gateway's own signature": func(t *client.Terms) { t.Legs[0].Signer.Number = 1 },
			} {
				terms := b.approve("other")
				change(&terms)
				if p := b.pay(terms); p.Reason != client.Declined {
					t.Errorf("%s got %+v", what, p)
				}
			}

			// It polls at one of them, so that one is killed at least once.
			for _, door := range b.cluster.Servers() {
				var sales sync.WaitGroup
				for n := range 10 {
					sales.Go(func() { b.sell(fmt.Sprint("during-", door, "-", n)) })
				}
				b.cluster.Kill(door)
				b.sell(fmt.Sprint("after-", door))
				sales.Wait()
				b.check(b.cluster.Restart(door))
				b.check(b.cluster.WaitReady(t.Context()))
				for n := range 10 {
					b.awaitOutcome(fmt.Sprint("during-", door, "-", n), "committed")
				}
			}
		})
	}
}

func TestABanksGatewayAllowsTheNetworksFeeAndNoMore(t *testing.T) {
	for language := range bankGateways {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			b := newBank(t)
			b.check(os.Mkdir(filepath.Join(b.records, "fees"), 0o700))
			b.check(os.WriteFile(filepath.Join(b.records, "fees", "4"), []byte("1 150\n"), 0o600))
			b.start(language, "1.1")
			for n, test := range []struct {
				account uint64
				fee     int64
				allowed bool
			}{{4, 1, true}, {4, 3, true}, {4, 4, false}, {5, 1, false}} {
				terms := b.approve(fmt.Sprint("order-", n))
				terms.Legs[1].Amount -= test.fee
				terms.Legs = append(terms.Legs, client.Leg{Account: test.account, Amount: test.fee, Currency: "EUR"})
				if p := b.pay(terms); p.Committed() != test.allowed || !test.allowed && p.Reason != client.Declined {
					t.Errorf("%+v got %+v", test, p)
				}
			}
			b.awaitOutcome("order-0", "committed")
		})
	}
}

func TestOneGatewayFinishesWhatItsSiblingLeftInDoubt(t *testing.T) {
	for dies, survives := range map[string]string{"java": "python", "python": "java"} {
		t.Run(dies, func(t *testing.T) {
			t.Parallel()
			ctx, b := t.Context(), newBank(t)
			kill := b.start(dies, "1.1")
			ids := map[string]client.PaymentID{}
			for _, reference := range []string{"taken", "dropped"} { // the shop holds back its own yes
				terms := b.approve(reference)
				terms.VoteLater = true
				ids[reference] = must(b.shop.Propose(ctx, b.shop.NewID(terms), terms)).ID
				localtest.Eventually(t, func(ctx context.Context) error {
					if len(must(b.shop.Explain(ctx, ids[reference])).Detail.CastBy) == 0 {
						return fmt.Errorf("no vote on %s", reference)
					}
					return nil
				})
			}
			kill()
			must(b.shop.Capture(ctx, ids["taken"]))
			must(b.shop.Cancel(ctx, ids["dropped"]))
			b.start(survives, "1.2")
			b.sell("next")
			b.awaitOutcome("taken", "committed")
			b.awaitOutcome("dropped", "aborted")
		})
	}
}

func TestABanksGatewayInsistsOnVotingOnCreditsAndGivesReasons(t *testing.T) {
	for language := range bankGateways {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			b := newBank(t)
			b.check(os.Mkdir(filepath.Join(b.records, "accounts"), 0o700))
			b.check(os.WriteFile(filepath.Join(b.records, "accounts", "1"), []byte("open\n"), 0o600))
			b.check(os.WriteFile(filepath.Join(b.records, "accounts", "3"), []byte("AC04\n"), 0o600))
			b.start(language, "1.1")
			operator := localtest.Operator(t, b.cluster)
			localtest.Eventually(t, func(ctx context.Context) error {
				if a, err := operator.Account(ctx, 1); !a.Screened {
					return fmt.Errorf("the account is %+v, with error %v", a, err)
				}
				return nil
			})
			credit := func(account uint64) client.Terms {
				terms := client.Transfer(5, account, 1, "EUR")
				terms.Voters = []client.Terminal{client.Member(1)}
				terms.Details = []byte("\x00\xff<Dbtr/>")
				terms.VoteTimeout = time.Minute
				return terms
			}
			if p := b.pay(client.Transfer(5, 1, 1, "EUR")); p.Reason != client.RequirementUnmet {
				t.Errorf("without the bank's vote, a credit got %+v", p)
			}
			if p := b.pay(credit(1)); !p.Committed() {
				t.Errorf("with it, a credit got %+v", p)
			}
			theft := credit(1)
			theft.Legs[0] = client.Leg{Account: 3, Amount: -1, Currency: "EUR", Signer: client.Member(1)}
			for code, terms := range map[string]client.Terms{"AC04": credit(3), "AC01": credit(4), "AG01": theft} {
				if p := b.pay(terms); p.Reason != client.Declined || p.DeclineCode != code {
					t.Errorf("in place of %s there is %+v", code, p)
				}
			}
		})
	}
}
