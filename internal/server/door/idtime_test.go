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
	var knows atomic.Bool
	r := newRig(t, func(c *Config) {
		backend.Backend = c.Backend
		c.Backend = backend
		c.KnowsIDTime = knows.Load
	})
	for backend.looks.Load() < 2 {
		time.Sleep(time.Millisecond)
	}
	streams := []stream{r.standBy(alice, 0), r.standBy(bob, 2)}
	for _, step := range []struct {
		to    uint64
		guess bool
	}{{100_000_000, true}, {2000, true}, {2000, false}} {
		backend.time.Store(step.to)
		knows.Store(!step.guess)
		for _, s := range streams {
			giveUp := time.AfterFunc(time.Minute, func() { _ = s.CloseSend() })
			if batch, err := s.Recv(); batch.GetTime() != step.to || batch.GetTimeIsGuess() != step.guess {
				t.Fatalf("the id clock went to %+v, and a stream got %v, with error %v", step, batch, err)
			}
			giveUp.Stop()
		}
	}
}
