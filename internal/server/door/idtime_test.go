package door

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

type settableTime struct {
	Backend
	time, looks atomic.Uint64
}

func (b *settableTime) IDTime() domain.IDTime {
	defer b.looks.Add(1)
	return domain.IDTime(b.time.Load())
}

func TestAnIdleStreamIsToldWhenTheIDClockLeaps(t *testing.T) {
	backend := new(settableTime)
	backend.time.Store(1000)
	r := newRig(t, func(c *Config) {
		backend.Backend = c.Backend
		c.Backend = backend
	})
	for backend.looks.Load() < 2 {
		time.Sleep(time.Millisecond)
	}
	streams := []stream{r.standBy(alice, 0), r.standBy(bob, 2)}
	for _, to := range []uint64{100_000_000, 2000} { // the second corrects a guess
		backend.time.Store(to)
		for _, s := range streams {
			giveUp := time.AfterFunc(time.Minute, func() { _ = s.CloseSend() })
			if batch, err := s.Recv(); batch.GetTime() != to {
				t.Fatalf("the id clock went to %d, and a stream got %v, with error %v", to, batch, err)
			}
			giveUp.Stop()
		}
	}
}
