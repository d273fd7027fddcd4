//go:build !portable

package netpoll

import (
	"testing"
	"time"
)

func TestEachOwnerCountsOnceTowardsTheLag(t *testing.T) {
	const now = time.Hour
	var due []*Task
	lagWith := func(owners, each int, waited time.Duration) time.Duration {
		for range owners {
			owner := new(Share)
			for range each {
				due = append(due, &Task{share: owner, dueSince: now - waited})
			}
		}
		var m lagMeter
		m.noteLag(started.Add(now), due)
		return (now - time.Duration(m.waitingSince.Load())).Round(time.Millisecond)
	}
	if lag := lagWith(49, 2, 0); lag != 0 {
		t.Errorf("none has waited, and the lag is %v", lag)
	}
	if lag := lagWith(1, 5000, time.Minute); lag != LongWait/50 {
		t.Errorf("one owner in fifty floods, and the lag is %v", lag)
	}
	if lag := lagWith(50, 1, 390*time.Millisecond); lag != 200*time.Millisecond {
		t.Errorf("half of the owners have waited, and the lag is %v", lag)
	}
}

func TestTheLagGrowsWhileThePollerIsHeldUp(t *testing.T) {
	var m lagMeter
	m.noteLag(time.Now().Add(-time.Minute), nil)
	if lag := m.Lag(); lag != LongWait {
		t.Errorf("a minute into a pass, the lag is %v", lag)
	}
}

func TestAConnectionThatGoesFirstForItsAgeHasALongTurn(t *testing.T) {
	for _, c := range []struct {
		unread, owed time.Duration
		want         int
	}{{2 * LongWait, 0, overdueTurn}, {2 * LongWait, time.Second, turn[Untrusted]}, {-time.Hour, 0, turn[Untrusted]}} {
		p := &Poller{behind: true, collected: time.Now(), owed: c.owed}
		w := &watch{Task: Task{poller: p, rank: Untrusted, share: new(Share), unreadSince: p.collected.Add(-c.unread)}, conn: new(Conn)}
		got := 0
		w.run = func() { got = w.turn() }
		w.queue()
		p.runDue(Untrusted, time.Hour)
		if got != c.want {
			t.Errorf("unread for %v, with %v owed to the shares: a turn of %d bytes, want %d", c.unread, c.owed, got, c.want)
		}
	}
}
