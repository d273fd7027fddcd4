package netpoll

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
)

func TestBegunHandshakeOvertakesAllButOneNewOne(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		turns := NewTurns(1)
		begun, holder := Turn{Of: turns}, Turn{Of: turns}
		begun.Take()
		begun.Give()
		holder.Take()

		var order []string
		queue := func(name string, turn *Turn) {
			go func() {
				turn.Take()
				order = append(order, name)
				turn.Give()
			}()
			synctest.Wait()
		}
		for range 3 {
			queue("new", &Turn{Of: turns})
		}
		queue("begun", &begun)
		holder.Give()
		synctest.Wait()
		if want := []string{"new", "begun", "new", "new"}; !slices.Equal(order, want) {
			t.Errorf("got %v, want %v", order, want)
		}
	})
}

func TestEntrancesTakeTurns(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		flooded := NewTurns(1)
		holder := Turn{Of: flooded}
		holder.Take()

		var order []string
		queue := func(name string, turns *Turns) {
			go func() {
				turn := Turn{Of: turns}
				turn.Take()
				order = append(order, name)
				turn.Give()
			}()
			synctest.Wait()
		}
		for range 3 {
			queue("flood", flooded)
		}
		queue("other", flooded.NewEntrance())
		holder.Give()
		synctest.Wait()
		if want := []string{"flood", "other", "flood", "flood"}; !slices.Equal(order, want) {
			t.Errorf("got %v, want %v", order, want)
		}
	})
}
