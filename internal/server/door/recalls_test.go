package door

import (
	"slices"
	"testing"
	"time"
)

func refusedStreams(l *recalls, n int, outage *referral) (streams []*session) {
	for range n {
		s := new(session)
		l.add(waiter{stream: s}, outage)
		l.add(waiter{stream: s}, outage)
		streams = append(streams, s)
	}
	return streams
}

func TestStreamsAreRecalledOnceAndInOrderWhenTheReachChanges(t *testing.T) {
	l, outage := &recalls{lag: func() time.Duration { return 0 }}, new(referral)
	l.takeDue(outage)
	streams := refusedStreams(l, 5000, outage)
	if due := l.takeDue(outage); len(due) > 0 {
		t.Fatalf("%d were recalled during the outage", len(due))
	}
	streams[0].out.closed = true
	l.forget(streams[0])
	l.add(waiter{stream: streams[0]}, outage)

	var recalled []*session
	var sizes []int
	for due := l.takeDue(nil); len(due) > 0; due = l.takeDue(nil) {
		recalled = append(recalled, due...)
		sizes = append(sizes, len(due))
	}
	if !slices.Equal(recalled, streams[1:]) || !slices.Equal(sizes[:6], []int{4, 5, 6, 7, 8, 10}) || slices.Max(sizes) != mostRecalls {
		t.Errorf("%d of %d were recalled, in ticks of %v", len(recalled), len(streams)-1, sizes)
	}
}

func TestAStreamThatIsRefusedJustAsTheReachChangesIsRecalled(t *testing.T) {
	l, before, after := &recalls{lag: func() time.Duration { return 0 }}, new(referral), new(referral)
	l.takeDue(after)
	if streams := refusedStreams(l, 1, before); !slices.Equal(l.takeDue(after), streams) {
		t.Error("it waits for another change")
	}
}

func TestABusyDoorRecallsFewerButNeverNone(t *testing.T) {
	for lag, want := range map[time.Duration]int{busyAt: 4, 2 * busyAt: 2, time.Hour: 1} {
		l := &recalls{lag: func() time.Duration { return lag }, last: mostRecalls}
		refusedStreams(l, 100, nil)
		if got := len(l.takeDue(nil)); got != want {
			t.Errorf("with a lag of %v it recalled %d, want %d", lag, got, want)
		}
	}
}

func TestMembersAreRecalledInTurns(t *testing.T) {
	l := &recalls{lag: func() time.Duration { return busyAt }}
	many, one := refusedStreams(l, 1000, nil), new(session)
	l.add(waiter{one, 2}, nil)
	if due := l.takeDue(nil); !slices.Equal(due, []*session{many[0], one, many[1], many[2]}) {
		t.Error("a member's one stream was not the second to be recalled")
	}
}
