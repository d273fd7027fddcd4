package leader

import (
	"github.com/tollgate-clearing/tollgate/internal/base/spare"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
)

// Warm brings what the next few messages will need into the processor's caches, and changes nothing.
// They are the rest of one delivery, and then later ones. It returns how many it has covered.
func (l *Leader) Warm(next []peer.Letter, later []peer.Delivery) (covered int) {
	gather := func(letters []peer.Letter) {
		for _, letter := range letters[:min(len(letters), commit.WarmAtOnce-covered)] {
			covered++
			if m, ok := letter.Message.(*peer.Ask); ok {
				l.warming = append(l.warming, m.Call)
			}
		}
	}
	gather(next)
	for i := 0; i < len(later) && covered < commit.WarmAtOnce; i++ {
		gather(later[i].Letters)
	}
	l.following.warmed += l.spareAsks.Warm(len(l.warming))
	l.shard.Coordinator.Warm(l.warming)
	clear(l.warming)
	l.warming = l.warming[:0]
	return covered
}

// warmLeavers reads some asks, their requests, and the legs of those.
func (l *Leader) warmLeavers(run []leaver) {
	for _, a := range run {
		l.following.warmed += spare.Warm(a.ask)
	}
	for _, a := range run {
		l.warming = append(l.warming, a.call)
	}
	l.following.warmed += commit.WarmRequests(l.warming)
	clear(l.warming)
	l.warming = l.warming[:0]
}

// warmResults reads some asks, and the payments that their calls found.
func (l *Leader) warmResults(asks []*ask, results []shard.Result) {
	payments := make([]*commit.Payment, 0, commit.WarmAtOnce)
	for i, a := range asks {
		l.following.warmed += spare.Warm(a)
		if p := results[i].Payment; p != nil {
			payments = append(payments, p)
		}
	}
	for _, a := range asks {
		if a.claimed != 0 {
			l.following.warmed += uint64(*l.claims.Home(a.claimed))
		}
	}
	l.following.warmFree(len(payments))
	l.following.warm(payments)
}
