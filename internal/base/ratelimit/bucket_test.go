package ratelimit

import (
	"testing"
	"time"
)

const ms = time.Millisecond

func TestBurstThenSteadyRate(t *testing.T) {
	var b Bucket
	cost := Cost(1, 100)
	allowed := 0
	for now := time.Hour; now <= time.Hour+time.Second; now += ms {
		for b.Try(now, cost, 50*ms) == 0 {
			allowed++
		}
	}
	if allowed != 5+100 {
		t.Errorf("allowed %d in a second after an idle hour, want the burst of 5 and 100 more", allowed)
	}
}

func TestRefusalIsFreeAndItsWaitIsExact(t *testing.T) {
	var b Bucket
	b.Charge(0, 45*ms)
	for range 3 {
		if wait := b.Try(0, 10*ms, 50*ms); wait != 5*ms {
			t.Fatalf("told to wait %s, want 5ms", wait)
		}
	}
	if b.Try(5*ms-1, 10*ms, 50*ms) == 0 {
		t.Error("allowed early")
	}
	if b.Try(5*ms, 10*ms, 50*ms) != 0 {
		t.Error("refused after the wait")
	}
	if b.Try(time.Hour, 51*ms, 50*ms) == 0 {
		t.Error("allowed more than the burst")
	}
}

func TestDebtIsRepaidOrForgiven(t *testing.T) {
	var b Bucket
	b.Charge(10*ms, 200*ms)
	if wait := b.Wait(20*ms, 50*ms); wait != 140*ms {
		t.Errorf("the debt is %s, want 140ms", wait)
	}
	b.Forgive(20*ms, 60*ms)
	b.Forgive(20*ms, time.Hour)
	if wait := b.Wait(20*ms, 50*ms); wait != 10*ms {
		t.Errorf("the debt is %s after forgiving, want 10ms", wait)
	}
	if used := b.Used(time.Second); used != 0 {
		t.Errorf("%s is used long after", used)
	}
}
