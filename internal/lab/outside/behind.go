//go:build linux

package main

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const (
	bestVotes  = 200 // a second, for the gateway that is flooded
	floodLasts = 25 * time.Second
)

// playVoterBehind offers a gateway three times what it can answer, beside a modest member, and a voter that only thinks for long.
func (w *world) playVoterBehind() {
	busy, thinker := term(1, spareGateway), term(2, spareGateway)
	var mu sync.Mutex
	var free time.Time
	for who, wait := range map[terminal]func() time.Duration{
		thinker: func() time.Duration { return 2 * time.Second },
		busy: func() time.Duration {
			mu.Lock()
			defer mu.Unlock()
			free = time.Now().Add(max(0, time.Until(free)) + time.Second/bestVotes)
			return time.Until(free)
		},
	} {
		cfg := w.config(who, "")
		cfg.Vote = func(context.Context, client.Invitation) (bool, error) {
			time.Sleep(wait())
			return true, nil
		}
		c, err := client.Dial(patiently(), cfg)
		must(err)
		defer c.Close()
	}
	offer := func(s story, memo string, voter terminal, rate int, length time.Duration) {
		start := time.Now()
		for at := time.Duration(0); at < length; at += time.Second / time.Duration(rate) {
			time.Sleep(time.Until(start.Add(at)))
			c, t := s.as(term(bystander, 1)), s.cleanTerms()
			if memo == "modest" {
				c, t = s.as(term(1, 1)), client.Transfer(1, 2+s.rng.Uint64N(9), 1, "EUR")
			}
			t.Memo, t.Voters, t.VoteTimeout = memo, []terminal{voter}, 10*time.Second
			s.busy.Go(func() { _, _ = c.Pay(within(15*time.Second), c.NewID(t), t) })
		}
	}
	story{w, w.random("behind")}.together(func(s story) {
		offer(s, "flood", busy, 3*bestVotes, floodLasts)
		offer(s, "easing", busy, bestVotes/4, 5*time.Second)
		offer(s, "eased", busy, bestVotes/4, 3*time.Second)
	}, func(s story) { offer(s, "modest", busy, 5, floodLasts) }, func(s story) { offer(s, "thinker", thinker, 50, floodLasts) })
	w.busy.Wait()
}

// checkVoterBehind knows that scene's payments by their memos.
func (c *checker) checkVoterBehind() {
	began, refusals := never, 0
	var commits []Time
	for _, p := range c.inOrder {
		pays := slices.DeleteFunc(slices.Clone(p.events), func(e *Event) bool { return !isPay(e) })
		if len(pays) == 0 {
			continue
		}
		first, last := pays[0], pays[len(pays)-1]
		memo := first.Request.GetPay().GetTerms().GetMemo()
		switch memo {
		case "modest", "thinker", "eased":
			c.expect(133, p.committed(), "a payment that was %q did not commit: %v", memo, p.events)
		case "flood":
			began = min(began, first.Sent)
			if !p.committed() {
				refusals++
				c.expect(133, last.code() == pb.Code_CODE_VOTER_BEHIND && last.refused() && last.Got < first.Sent+2*time.Second, "it neither committed nor was refused at once: %v", p.events)
			}
		}
		if p.committed() && (memo == "flood" || memo == "modest") {
			commits = append(commits, p.told)
		}
	}
	if began == never {
		return
	}
	late := 0
	for _, at := range commits {
		if end := began + floodLasts; at > end-10*time.Second && at <= end {
			late++
		}
	}
	c.expect(133, refusals > 0 && late >= 9*bestVotes, "%d payments were refused, and in the flood's last 10 s %d committed, of a possible %d", refusals, late, 10*bestVotes)
}
