// Package beat says when busy machines act.
//
// Packets, syncs and wake-ups cost more than payments do, so work must gather. If each stage had a timer of its own, a call would wait at
// every one. Instead all machines keep one beat, and each stage has its step in it, just after the stage before. So a call waits once, and then rides through.
// Whoever has been quiet acts at once, so a lone payment waits for nothing. journal/beat.md has the measurements.
package beat

import (
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/ratelimit"
)

// Steps is a set of the 32 equal steps of a beat.
type Steps uint32

const stepsInBeat = 32

// The stages, in the order that a call meets them.
const (
	// Call is when doors read their terminals, and send the calls to the leaders.
	Call Steps = 1 << 0
	// Log is when leaders make their entries.
	Log Steps = 1 << 6
	// Link is when replicas send each other what Raft does not wait for.
	Link Steps = 0x55555555
	// Settle is when leaders take in other shards' acknowledgements.
	Settle Steps = 1 << 22
	// Answer is when leaders' answers and invitations go to the doors.
	Answer Steps = 1 << 24
	// Deliver is when doors pass those on. What has just missed it goes with the next calls.
	Deliver Steps = 1<<28 | Call

	// DoorReads and MachineReads are when a machine reads its connections, if it is only a door and if not.
	DoorReads          = Call | Deliver
	MachineReads Steps = 0x11111111
)

// A Beat is one machine's view of the cluster's. It is safe for concurrent use. Nothing that is safe depends on it.
type Beat struct {
	// Now is the machine's clock, which all times here are on.
	Now func() time.Duration

	length, offset atomic.Int64
}

// New returns a beat. While its length is zero, nothing waits.
func New(now func() time.Duration, length time.Duration) *Beat {
	b := &Beat{Now: now}
	b.Set(length, 0)
	return b
}

// Set changes the length, and what must be added to the clock for a time that all machines read alike.
func (b *Beat) Set(length, offset time.Duration) {
	if length > 0 {
		b.offset.Store(int64(offset%length + length))
	}
	b.length.Store(int64(length))
}

// Length returns how long a beat lasts.
func (b *Beat) Length() time.Duration { return time.Duration(b.length.Load()) }

// Next returns when the first of some steps begins, after a time.
func (b *Beat) Next(steps Steps, after time.Duration) time.Duration {
	step := b.Length() / stepsInBeat
	if step == 0 {
		return after
	}
	phase := after + time.Duration(b.offset.Load())
	coming := int((phase/step + 1) % stepsInBeat)
	skipped := bits.TrailingZeros32(bits.RotateLeft32(uint32(steps), -coming))
	return after - phase%step + time.Duration(1+skipped)*step
}

// Until returns how long it is until the first of some steps.
func (b *Beat) Until(steps Steps) time.Duration {
	now := b.Now()
	return b.Next(steps, now) - now
}

// Burst is how often a stage that has been quiet may act without waiting for its step. That is enough for a lone payment.
const Burst = 4

// A Turn lets a busy stage act once from each of its steps to the next. Its zero value has been quiet.
type Turn struct {
	last   time.Duration
	bucket ratelimit.Bucket
}

// rest is how long a stage must go without acting to save up one act. One that acts on every beat saves nothing, even if it is sometimes late.
func (b *Beat) rest() time.Duration { return b.Length() * 3 / 2 }

// Quiet reports whether the stage may act whatever the step.
func (t *Turn) Quiet(b *Beat, now time.Duration) bool {
	return t.bucket.Wait(now, (Burst-1)*b.rest()) == 0
}

// Wait returns how long it is until the stage may act.
func (t *Turn) Wait(b *Beat, steps Steps, now time.Duration) time.Duration {
	if t.Quiet(b, now) {
		return 0
	}
	return max(b.Next(steps, t.last)-now, 0)
}

// Take notes that the stage has acted. Acting out of turn runs up no debt.
func (t *Turn) Take(b *Beat, now time.Duration) {
	t.last = now
	t.bucket.Forgive(now, (Burst-1)*b.rest())
	t.bucket.Charge(now, b.rest())
}
