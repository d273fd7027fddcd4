// Package clocks reads the clocks of the machines that vote in a shard, and of some others, and measures by them how long it was without a leader.
//
// A leader logs bounds on their uptimes. Its successor reads them again, and each machine that has not
// rebooted since has measured the gap. No machine keeps anything for this. journal/measured-time.md has the design.
package clocks

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

const (
	// A leader asks each machine every askEvery. A replica that has none must have its answers by the end of an election, so it asks sooner.
	askEvery, askSoon = time.Second, 100 * time.Millisecond
	// readingLasts is how long an answer counts. The asker's own clock may have stood still since.
	readingLasts = 3 * time.Second
	// Agree is how far wall clocks may differ and still agree.
	Agree = 250 * time.Millisecond
)

// Network is the mesh as a Reader uses it.
type Network interface {
	Send(to domain.MachineID, m peer.Message)
	Hurry(to domain.MachineID)
	TellsClocks(domain.MachineID) bool
}

// A Reader is one replica's readings. It belongs to one goroutine.
type Reader struct {
	Self    domain.MachineID
	Network Network
	Uptime  func() domain.Uptime

	voters       []voter       // and bystanders
	bystandersAt time.Duration // when they were last looked at
}

type voter struct {
	machine domain.MachineID
	askedAt time.Duration
	// answer was made between its Sent and heardAt, by this machine's uptime. It is zero until there is one.
	answer  peer.ClockAnswer
	heardAt time.Duration
}

func (v *voter) fresh(now domain.Uptime) bool {
	return v.answer.Uptime.Boot != 0 && v.answer.Sent.Boot == now.Boot && now.Since-v.heardAt < readingLasts
}

func (r *Reader) find(id domain.MachineID) *voter {
	for i := range r.voters {
		if r.voters[i].machine == id {
			return &r.voters[i]
		}
	}
	return nil
}

// Ask sends the queries that are due to some machines. It is for a replica that leads, or has no leader.
func (r *Reader) Ask(machines []domain.MachineID, leads bool) {
	now := r.Uptime()
	for _, id := range machines {
		if now.Boot == 0 || id == r.Self || !r.Network.TellsClocks(id) {
			continue
		}
		if r.find(id) == nil {
			r.voters = append(r.voters, voter{machine: id, askedAt: now.Since - askEvery})
		}
		v, every := r.find(id), askEvery
		if !leads || !v.fresh(now) {
			every = askSoon
		}
		if now.Since-v.askedAt >= every {
			v.askedAt = now.Since
			r.Network.Send(id, &peer.ClockQuery{Sent: now})
			r.Network.Hurry(id)
		}
	}
}

// Hear takes a machine's answer.
func (r *Reader) Hear(from domain.MachineID, answer *peer.ClockAnswer) {
	v, now := r.find(from), r.Uptime()
	if v != nil && answer.Sent.Boot == now.Boot && answer.Sent.Since <= now.Since {
		v.answer = *answer
		v.heardAt = now.Since
	}
}

// Uptimes returns bounds on those of this machine, and of the others that have answered lately.
func (r *Reader) Uptimes() []domain.UptimeBounds {
	now := r.Uptime()
	if now.Boot == 0 {
		return nil
	}
	bounds := []domain.UptimeBounds{{Machine: r.Self, Boot: now.Boot, Least: now.Since, Most: now.Since}}
	for _, v := range r.voters {
		if its := v.answer.Uptime; v.fresh(now) {
			least, most := its.Since+now.Since-v.heardAt, its.Since+now.Since-v.answer.Sent.Since
			bounds = append(bounds, domain.UptimeBounds{Machine: v.machine, Boot: its.Boot, Least: least, Most: most})
		}
	}
	return bounds
}

// AgreedWall returns the least and the most that it can be by the wall clocks of some machines, if most of those agree.
func (r *Reader) AgreedWall(machines []domain.MachineID) (least, most domain.WallTime, agreed bool) {
	now, majority := r.Uptime(), len(machines)/2+1
	var leasts, mosts []domain.WallTime
	for _, id := range machines {
		if v := r.find(id); v != nil && v.fresh(now) {
			leasts = append(leasts, v.answer.Wall+domain.WallTime(now.Since-v.heardAt))
			mosts = append(mosts, v.answer.Wall+domain.WallTime(now.Since-v.answer.Sent.Since))
		}
	}
	slices.Sort(leasts)
	slices.Sort(mosts)
	for i := 0; i+majority <= len(leasts); i++ {
		if least, most := leasts[i], mosts[i+majority-1]; time.Duration(most-least) <= Agree {
			return least, most, true
		}
	}
	return 0, 0, false
}
