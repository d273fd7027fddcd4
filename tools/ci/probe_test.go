package main

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAJobIsToldOnlyOfTheSyncsOfItsOwnTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calm, crowded = time.Millisecond, 70 * time.Millisecond
		ctx, stop := context.WithCancel(t.Context())
		began := time.Now()
		var p probe
		go p.watch(ctx, func() error {
			if time.Since(began) < 10*time.Second {
				time.Sleep(calm)
			} else {
				time.Sleep(crowded)
			}
			return nil
		})
		for _, want := range []time.Duration{calm, crowded} {
			before := p.read()
			time.Sleep(9 * time.Second)
			if got := p.read().meanSince(before); got != want {
				t.Errorf("the mean is %v, and not %v", got, want)
			}
			time.Sleep(2 * time.Second)
		}
		stop()
		time.Sleep(time.Second)
	})
}
