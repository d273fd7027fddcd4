package rejoin

import "testing"

func TestWhatALeftoverShows(t *testing.T) {
	marked := SyncPoint{Nonce: 7, Serial: 50, TookPart: 50}
	for name, c := range map[string]struct {
		own          string
		witnesses    int
		seen         SyncPoint
		proven, lost bool
		end          string
		serial       uint64
	}{
		"it has yet to rejoin":            {"empty knows=4", 0, marked, true, false, "2.10", 50},
		"it has part of a copy":           {"lost waits=2.20 end=2.5 knows=4", 0, marked, true, false, "2.10", 60},
		"it has more than it left":        {"lost waits=2.20 end=2.15 knows=4", 0, marked, true, false, "2.15", 60},
		"the old server has rebooted":     {"empty knows=4", 0, SyncPoint{}, false, false, "2.10", 50},
		"the leftover is an old copy":     {"empty knows=4", 0, SyncPoint{Nonce: 7, Serial: 51, TookPart: 51}, false, true, "2.10", 50},
		"it may have lost a later disk":   {"empty knows=5", 0, marked, false, true, "2.10", 50},
		"the same, and it has rejoined":   {"lost waits=2.20 end=2.5 knows=5", 0, marked, false, true, "2.10", 60},
		"only witnesses may know of that": {"empty knows=4", 3, marked, false, true, "2.10", 50},
	} {
		own, left := newScene(3, c.witnesses, 0), newScene(3, 0, 0)
		own.add("replica 1 " + c.own)
		own.add("replica 2")
		if own.verdict().KnowsEveryIncarnation() {
			t.Errorf("%s: it takes the word of an unproven disk", name)
		}
		own.add("replica 3 sound")
		own.log.Serial = 60
		left.add("replica 1 sound knows=3 nonces=7")
		left.log.Serial = 50
		got := Unite(0, Disk{own.memory, own.log}, Disk{left.memory, left.log}, c.seen, own.verdict().KnowsEveryIncarnation())
		if got.Rejoining == c.proven || got.Lost != c.lost || got.Log.End != position(c.end) || got.Serial != c.serial {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}
