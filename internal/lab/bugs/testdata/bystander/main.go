// Makes the load that its argument names, and prints how long that kept another member waiting.
package main

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
)

var (
	ctx   = context.Background()
	doors = client.Config{Servers: []string{"127.0.0.1:7100", "127.0.0.1:7103", "127.0.0.1:7106"}}
	loads = map[string]func(){"draws": draws, "followers": followers, "gaps": gaps, "openings": openings, "positions": positions}
)

func main() {
	loads[os.Args[1]]()
}

func check(err error) {
	if err != nil {
		fmt.Println(err)
		os.Exit(2)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func dial(who string) *client.Client {
	config := doors
	config.TLS = must(client.LoadCredentials("c/terminals/" + who))
	c := must(client.Dial(ctx, config))
	must(c.FreshTime(ctx))
	return c
}

// watch is a bystander, member 9. It pays from account 91 to 92 all the time, and leaves a payment to time out every 200 ms.
// The function that it returns gives the longest wait for a commit, and the longest from a deadline until the abort was told.
func watch() func() (wait, late time.Duration) {
	var (
		c          = dial("9.1")
		mu         sync.Mutex
		wait, late time.Duration
		all        sync.WaitGroup
		stop       = time.Now().Add(10 * time.Minute)
	)
	note := func(most *time.Duration, d time.Duration) {
		mu.Lock()
		defer mu.Unlock()
		*most = max(*most, d)
	}
	on := func() bool {
		mu.Lock()
		defer mu.Unlock()
		return time.Now().Before(stop)
	}
	all.Go(func() {
		for ; on(); time.Sleep(30 * time.Millisecond) {
			terms, start := client.Transfer(91, 92, 1, "EUR"), time.Now()
			must(c.Pay(ctx, c.NewID(terms), terms))
			note(&wait, time.Since(start))
		}
	})
	all.Go(func() {
		for ; on(); time.Sleep(200 * time.Millisecond) {
			terms := client.Transfer(91, 92, 1, "EUR")
			terms.VoteLater, terms.VoteTimeout = true, 500*time.Millisecond
			id := c.NewID(terms)
			must(c.Propose(ctx, id, terms))
			due := time.Now().Add(terms.VoteTimeout)
			all.Go(func() {
				must(c.Wait(ctx, id))
				note(&late, time.Since(due))
			})
		}
	})
	return func() (time.Duration, time.Duration) {
		mu.Lock()
		stop = time.Now()
		mu.Unlock()
		all.Wait()
		return wait, late
	}
}
