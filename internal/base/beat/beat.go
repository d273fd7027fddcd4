// Package beat says how often busy machines act.
//
// Packets, syncs and wake-ups cost more than payments do, so work must gather. Each stage of a call leaves a gap between its acts, which is
// longer for those that cost more. The gaps are shares of one beat, so all stretch together when something is short.
// Whoever has been quiet acts at once, so a lone payment waits for nothing. journal/beat.md has the measurements.
package beat

import (
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/ratelimit"
)

// A Gap is the least time between two acts of a busy stage, in per cent of a beat.
type Gap int

// The stages, in the order that a call meets them.
const (
	// DoorReads and MachineReads are for reading a machine's connections, if it is only a door and if not.
	DoorReads    Gap = 50
	MachineReads Gap = 12
	// DoorCalls and MachineCalls are likewise for its packets of calls. The first lets them leave in the pass that read them.
	DoorCalls    Gap = 25
	MachineCalls Gap = 60
	// Log is for a leader's entries. A machine's leaders make theirs in step.
	Log Gap = 100
	// Link is for the packets in which leaders tell each other things.
	Link Gap = 12
	// Linger is no gap, but the most that a packet or a sync waits for the machine's other replicas to add to it.
	Linger Gap = 25
	// Answer is for the packets that take answers and invitations to a door.
	Answer Gap = 25
	// Deliver is for a door's writes to a gateway.
	Deliver Gap = 40
	// Heartbeat is for packets that have only Raft's heartbeats.
	Heartbeat Gap = 100
)

// A Beat is one machine's view of the cluster's. It is safe for concurrent use. Nothing that is safe depends on it.
type Beat struct {
	// Now is the machine's clock, which all times here are on.
	Now func() time.Duration

	length atomic.Int64
}

// New returns a beat. While its length is zero, nothing waits.
func New(now func() time.Duration, length time.Duration) *Beat {
	b := &Beat{Now: now}
	b.Set(length)
	return b
}

// Set changes the length.
func (b *Beat) Set(length time.Duration) { b.length.Store(int64(length)) }

// Length returns how long a beat lasts.
func (b *Beat) Length() time.Duration { return time.Duration(b.length.Load()) }

// Of returns how long a gap now lasts.
func (b *Beat) Of(gap Gap) time.Duration { return b.Length() * time.Duration(gap) / 100 }

// Burst is how often a stage that has been quiet may act without leaving its gap. That is enough for a lone payment.
const Burst = 4

// A Turn lets a busy stage act once in each of its gaps. Its zero value has been quiet.
type Turn struct {
	last   time.Duration
	bucket ratelimit.Bucket
}

// rest is how long a stage must go without acting to save up one act. One that acts on every beat saves nothing, even if it is sometimes late.
func (b *Beat) rest() time.Duration { return b.Length() * 3 / 2 }

// Quiet reports whether the stage may act however lately it did.
func (t *Turn) Quiet(b *Beat, now time.Duration) bool {
	return t.bucket.Wait(now, (Burst-1)*b.rest()) == 0
}

// Wait returns how long it is until the stage may act.
func (t *Turn) Wait(b *Beat, gap Gap, now time.Duration) time.Duration {
	if t.Quiet(b, now) {
		return 0
	}
	return max(t.last+b.Of(gap)-now, 0)
}

// WaitInStep is Wait for stages that act together, at the whole multiples of their gap on the clock.
func (t *Turn) WaitInStep(b *Beat, gap Gap, now time.Duration) time.Duration {
	if t.Quiet(b, now) {
		return 0
	}
	length := max(b.Of(gap), 1)
	return max(t.last.Truncate(length)+length-now, 0)
}

// Take notes that the stage has acted. Acting out of turn runs up no debt.
func (t *Turn) Take(b *Beat, now time.Duration) {
	t.last = now
	t.bucket.Forgive(now, (Burst-1)*b.rest())
	t.bucket.Charge(now, b.rest())
}
