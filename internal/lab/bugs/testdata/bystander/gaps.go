package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
)

// gaps: four gateways pay accounts that have not been paid before, each within its window, for up to 40 s. Each payment credits 15.
func gaps() {
	end := watch()
	paying, stop := context.WithTimeout(ctx, 40*time.Second)
	defer stop()
	var committed, aborted atomic.Int64
	var all sync.WaitGroup
	start := time.Now()
	for member := uint64(1); member <= 4; member++ {
		all.Go(func() {
			gateway, payments := dial(fmt.Sprint(member, ".1")), make([]client.Proposal, 25_000)
			for i := range payments {
				legs, bank := []client.Leg{{Account: member*1000 + rand.Uint64N(100), Amount: -15, Currency: "EUR"}}, rand.IntN(500)
				for j := range 15 {
					legs = append(legs, client.Leg{Account: uint64((bank+j)%500+1)*5000 + rand.Uint64N(4990), Amount: 1, Currency: "EUR"})
				}
				payments[i].Terms.Legs = legs
			}
			gateway.NewIDs(payments)
			for _, r := range gateway.PayAll(paying, payments) {
				switch r.State {
				case client.Committed:
					committed.Add(1)
				case client.Aborted:
					aborted.Add(1)
				}
			}
		})
	}
	all.Wait()
	rate := float64(committed.Load()) / time.Since(start).Seconds()
	wait, late := end()
	fmt.Println(wait.Milliseconds(), late.Milliseconds(), int(rate), aborted.Load())
}
