package clientcore

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// sleepless is the driver of a client that asks for nothing but Ticks.
type sleepless struct{ Effects }

func (sleepless) Wake(Time) {}

func TestIDTimeCountsOnFromTheLastThatWasHeard(t *testing.T) {
	const aYearWrong = uint64(365 * 24 * time.Hour / time.Microsecond)
	c, s := New(Config{Epoch: aYearWrong, Random: func() float64 { return 0 }}, sleepless{}), new(Stream)
	want := func(now Time, want uint64, why string) {
		t.Helper()
		if got := c.IDTime(now); got != want {
			t.Errorf("%s: the time is %d, want %d", why, got, want)
		}
	}
	want(time.Second, 0, "nothing heard")
	c.Opened(time.Second, s, Batch{Welcome: new(pb.Welcome), Time: 50_000})
	want(3*time.Second, 52_000, "after the first batch")
	c.Heard(4*time.Second, s, Batch{})
	want(4*time.Second, 53_000, "after a batch with no time")
	c.Heard(5*time.Second, s, Batch{Time: 9_000})
	want(6*time.Second, 55_000, "after a lower time, which may have lain unread")
	c.Heard(6*time.Second, s, Batch{Time: 10_000})
	want(6*time.Second, 10_000, "after another that agrees")
}

func TestATimeThatLayUnreadWhileTheMachineWasSuspendedIsNotFresh(t *testing.T) {
	var wall Time
	c, s := New(Config{Wall: func() Time { return wall }, Random: func() float64 { return 0 }}, sleepless{}), new(Stream)
	c.Opened(0, s, Batch{Welcome: new(pb.Welcome), Time: 50_000})
	wall = time.Hour
	c.Heard(10*ms, s, Batch{Time: 50_010})
	if at := c.IDTimeHeardAt(); at != 0 {
		t.Errorf("it takes the time for heard at %v", at)
	}
	c.Heard(20*ms, s, Batch{Time: 3_650_000})
	if got := c.IDTime(20 * ms); got != 3_650_000 {
		t.Errorf("after a ping, the time is %d", got)
	}
}

func TestAGuessIsTakenOnlyForWantOfBetter(t *testing.T) {
	c, s := New(Config{Random: func() float64 { return 0 }}, sleepless{}), new(Stream)
	for line := range strings.Lines(string(must(os.ReadFile("testdata/guesses.times")))) {
		var event, kind string
		var at, sent, want uint64
		must(fmt.Sscan(line, &event, &at, &sent, &kind, &want))
		now, batch := Time(at)*time.Millisecond, Batch{Time: sent, TimeIsGuess: kind == "guess"}
		if event == "opened" {
			batch.Welcome = new(pb.Welcome)
			c.Opened(now, s, batch)
		} else {
			c.Heard(now, s, batch)
		}
		if got := c.IDTime(now); got != want {
			t.Errorf("the time is %d after %s", got, line)
		}
	}
}
