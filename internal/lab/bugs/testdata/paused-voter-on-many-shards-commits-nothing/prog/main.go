// With the argument "voter" this is a gateway that answers RATE invitations a second, in order.
// With "shop" it offers that gateway three times as many payments for 65 s, and prints what became of those begun in the last 15.
package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func dial(name string, cfg client.Config) *client.Client {
	cfg.Servers = []string{"127.0.0.1:7100"}
	cfg.TLS = must(client.LoadCredentials("c/terminals/" + name))
	return must(client.Dial(context.Background(), cfg))
}

func main() {
	rate := must(strconv.Atoi(os.Getenv("RATE")))
	if os.Args[1] == "voter" {
		turn, next := make(chan struct{}, 1), time.Now()
		dial("9.1", client.Config{ForMember: true, Vote: func(context.Context, client.Invitation) (bool, error) {
			turn <- struct{}{}
			next = next.Add(time.Second / time.Duration(rate))
			if time.Since(next) > 20*time.Millisecond {
				next = time.Now()
			}
			time.Sleep(time.Until(next))
			<-turn
			return true, nil
		}})
		select {}
	}
	shop := dial("1.1", client.Config{})
	type tally struct{ committed, refused, timedOut atomic.Int64 }
	pay := func(into *tally) {
		terms := client.Transfer(9+rand.Uint64N(2000), 8, 1, "EUR")
		terms.Voters = []client.Terminal{client.Member(9)}
		switch p, err := shop.Pay(context.Background(), shop.NewID(terms), terms); {
		case p.Committed():
			into.committed.Add(1)
		case errors.Is(err, client.VoterBehind):
			into.refused.Add(1)
		case p.Reason == client.TimedOut:
			into.timedOut.Add(1)
		default:
			panic(fmt.Sprint(p, err))
		}
	}
	var early, late tally
	pay(&early)
	must(os.Create("storm"))
	var all sync.WaitGroup
	began := time.Now()
	for n := range 65 * 3 * rate {
		time.Sleep(time.Duration(n)*time.Second/time.Duration(3*rate) - time.Since(began))
		into := &early
		if n >= 50*3*rate {
			into = &late
		}
		all.Go(func() { pay(into) })
	}
	all.Wait()
	fmt.Println(late.committed.Load(), late.refused.Load(), late.timedOut.Load())
}
