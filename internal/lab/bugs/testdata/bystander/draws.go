package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
)

// draws: three members each reserve money, and draw on that in many payments that await a vote. Then the reservations are voided.
// In the control the same draws all time out in one moment instead.
func draws() {
	control, moment := os.Getenv("CONTROL") != "", time.Now().Add(45*time.Second)
	var voids []func()
	var banks []*client.Client
	for i, n := range []int{340_000, 175_000, 88_000} { // each within its member's share of the default room
		c, payer := dial(fmt.Sprintf("%d.1", i+1)), uint64(i+1)
		reserve := client.Reservation(payer, 1_000_000, "EUR", time.Hour)
		hold := c.NewID(reserve)
		must(c.Pay(ctx, hold, reserve))
		filling, stop := context.WithTimeout(ctx, 40*time.Second)
		defer stop()
		var next atomic.Int64
		var all sync.WaitGroup
		for range 2000 {
			all.Go(func() {
				for {
					k := next.Add(1)
					if k > int64(n) {
						return
					}
					terms := client.Transfer(payer, uint64(10_000+k%100_000), 1, "EUR")
					terms.DrawsOn, terms.VoteLater, terms.VoteTimeout = hold, true, 5*time.Minute
					if control {
						terms.VoteTimeout = max(time.Until(moment), time.Second)
					}
					p, err := c.Propose(filling, c.NewID(terms), terms)
					if bounded := k > 1000 && (errors.Is(err, client.Quota) || errors.Is(err, client.TooLarge) || p.Reason == client.Overloaded); bounded {
						return // a limit on one hold's draws is a sound fix
					}
					check(err)
					if p.State != client.Pending {
						check(fmt.Errorf("a draw is %v %v", p.State, p.Reason))
					}
				}
			})
		}
		all.Wait()
		banks = append(banks, c)
		voids = append(voids, func() { must(c.Cancel(ctx, hold)) })
	}
	time.Sleep(2 * time.Second)
	end := watch()
	time.Sleep(time.Second)
	if control {
		time.Sleep(time.Until(moment) + 8*time.Second)
	}
	var all sync.WaitGroup
	for _, void := range voids {
		all.Go(void)
	}
	all.Wait()
	time.Sleep(8 * time.Second)
	wait, late := end()
	for i, c := range banks {
		if a := must(c.Account(ctx, uint64(i+1))); a.Held.Sign() != 0 {
			check(fmt.Errorf("account %d still has %v held", i+1, a.Held))
		}
	}
	fmt.Println(wait.Milliseconds(), late.Milliseconds())
}
