package client_test

import (
	"context"
	"errors"
	"log"

	"github.com/tollgate-clearing/tollgate/client"
)

// A customer's terminal lets one shop take up to 50 EUR at a time from account 7.
func ExampleConfig_participant() {
	tls, err := client.LoadCredentials("terminals/12.3")
	if err != nil {
		log.Fatal(err)
	}
	c, err := client.Dial(context.Background(), client.Config{
		Servers: []string{"pay1.example:7100"},
		TLS:     tls,
		Vote: func(_ context.Context, i client.Invitation) (bool, error) {
			const shop = 2
			return i.ID.Proposer.Member == shop, nil
		},
		Consent: func(context.Context, client.Invitation) (client.Consent, error) {
			return client.Consent{Debits: []client.Debit{{Account: 7, Currency: "EUR", AtMost: 50_00}}}, nil
		},
		Outcome: func(_ client.Invitation, p client.Payment) { log.Println(p.ID, p.State) },
	})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
}

var (
	c   *client.Client
	ctx context.Context
)

func ExampleClient_Pay() {
	terms := client.Transfer(7, 8, 250, "EUR")
	id, err := c.FreshID(ctx, terms) // store it first, if the payment must survive a crash
	if err != nil {
		log.Fatal("nothing happened: ", err)
	}
	switch p, err := c.Pay(ctx, id, terms); {
	case errors.Is(err, client.ErrUnknown):
		log.Println("ask again later, with the same id:", id)
	case err != nil:
		log.Println("nothing happened:", err)
	case p.Committed():
		log.Println("paid")
	case p.State == client.Aborted:
		log.Println("aborted:", p.Reason)
	default:
		log.Println("authorised, and may yet commit") // only if the terms have CaptureWithin
	}
}

// Each candidate runs this. The leader stays for as long as it lives, and the others wait in line.
func ExampleClient_SetMaxHold() {
	scheduler := client.Resource{Name: "scheduler"}
	if _, err := c.SetMaxHold(ctx, scheduler, client.Forever); err != nil {
		log.Fatal(err)
	}
	for ctx.Err() == nil {
		lease, err := c.Acquire(ctx, scheduler, client.LeaseOptions{})
		if errors.Is(err, client.NotWaiting) {
			continue
		}
		if err != nil {
			log.Fatal(err)
		}
		log.Println("leading, with token", lease.Token) // pass it with every write
		<-lease.Context().Done()
	}
}

func ExampleClient_Watch() {
	for state, err := range c.Watch(ctx, client.Resource{Name: "scheduler"}) {
		if err != nil {
			log.Fatal(err)
		}
		log.Println("led by", state.Holders)
	}
}

func ExampleClient_Acquire() {
	lease, err := c.Acquire(ctx, client.Resource{Account: 7}, client.LeaseOptions{})
	if err != nil {
		log.Fatal(err)
	}
	defer lease.Release(ctx)

	// The fence aborts the payment if the lease has ended, whatever this process believes.
	terms := client.Transfer(7, 8, 250, "EUR")
	terms.Fences = []client.Fence{lease.Fence()}
	id, err := c.FreshID(lease.Context(), terms)
	if err != nil {
		log.Println("nothing happened:", err)
		return
	}
	log.Println(c.Pay(lease.Context(), id, terms))
}
