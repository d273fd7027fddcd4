//go:build integration

package backup

import (
	"slices"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/archive/archivetest"
)

func TestARealBucketAsAPlace(t *testing.T) {
	address := archivetest.Bucket(t)
	tellPlaceStories(t, address)
	t.Run("a register lists whom it was given", func(t *testing.T) {
		register, err := OpenRegister(address, "authority")
		if err != nil {
			t.Fatal(err)
		}
		revoked := []domain.TerminalID{domain.Terminal(0, 2), domain.Terminal(12, 30)}
		for _, terminal := range slices.Concat(revoked, revoked) {
			if err := register.Add(t.Context(), RevokedEntry(terminal)); err != nil {
				t.Fatal(err)
			}
		}
		if entries, err := register.Read(t.Context()); !slices.Equal(entries.Revoked(), revoked) {
			t.Errorf("got %v and %v", entries, err)
		}
	})
	t.Run("a listing has several pages", func(t *testing.T) {
		r, minutes := newRig(t, address), make([]int, 1200)
		for i := range minutes {
			minutes[i] = i + 1
		}
		r.both(minutes...)
		r.base(0, 75)
		r.expectPlan(newest, "1200 from 75 and 1")
	})
}
