package backup

import (
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
)

func (r *rig) copier() *Copier {
	to, err := OpenPlace(r.t.TempDir())
	r.check(err)
	return &Copier{From: r.Place, To: to, Source: r.keepers[0].like.Source}
}

// expectCopied is given the minutes of the mirror's bases.
func (r *rig) expectCopied(c *Copier, want ...uint64) {
	r.t.Helper()
	bases, err := c.To.Bases(r.t.Context(), c.Cluster)
	r.check(err)
	var got []uint64
	for _, b := range bases {
		got = append(got, b.At.Entries)
	}
	if !slices.Equal(got, want) {
		r.t.Errorf("the mirror has the bases %v, want %v", got, want)
	}
}

func TestAMirrorCopiesBackupsWhileNoLogsCome(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		r := newRig(t, t.TempDir())
		c, bases := r.copier(), []*Base{r.base(0, 1), r.base(0, 5)}
		r.ship(0, 1, 2)
		for range 2 {
			r.check(c.CatchUp(t.Context(), bases))
		}
		r.expectCopied(c, 1)
		time.Sleep(time.Minute)
		c.Forget()
		if c.CatchUp(t.Context(), bases) == nil {
			t.Error("it names no problem")
		}
		r.expectCopied(c, 1, 5)
		r.ship(0, 2, 6)
		r.check(c.CatchUp(t.Context(), bases))
	})
}

func TestAMirrorDoesNotComeToRestOnABackupWithOtherKeys(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		r := newRig(t, t.TempDir())
		c, bases := r.copier(), []*Base{r.base(0, 1), r.set(3, "another key")[0]}
		r.ship(0, 1, 2)
		r.check(c.CatchUp(t.Context(), bases))
		r.expectCopied(c, 1)
		r.ship(0, 3, 4, 6) // after a hole
		r.check(c.CatchUp(t.Context(), bases))
		r.expectCopied(c, 1, 3)
		r.check(c.CatchUp(t.Context(), append(bases, r.base(0, 5))))
		r.expectCopied(c, 1, 3, 5)
	})
}

func TestAMirrorSkipsNoLogThatTheNewestCutNeeds(t *testing.T) {
	r := newRig(t, t.TempDir())
	c, bases := r.copier(), []*Base{r.base(0, 1), r.base(0, 500)}
	r.ship(0, 1, 20, 500, 510) // and another shard has shipped nothing since minute 20
	r.check(c.CatchUp(t.Context(), bases))
	if run, err := c.To.RunOf(t.Context(), bases[0]); err != nil || run.End().Entries < 20 {
		t.Errorf("the mirror's logs end at %+v: %v", run.End(), err)
	}
}

func TestAMirrorCopiesLogsThatComeLongAfterABackup(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		r := newRig(t, t.TempDir())
		c, bases := r.copier(), []*Base{r.base(0, 1), r.set(4, "another key")[0]}
		r.ship(0, 1, 2)
		for range 4 {
			_ = c.CatchUp(t.Context(), bases) // which comes to say that logs are missing
			time.Sleep(time.Minute)
			c.Forget()
		}
		r.ship(0, 2, 3, 5)
		r.check(c.CatchUp(t.Context(), bases))
		r.expectCopied(c, 1, 4)
		if run, err := c.To.RunOf(t.Context(), bases[0]); run.End() != r.at(5) {
			t.Errorf("the logs that follow the shard's own backup end at %+v: %v", run.End(), err)
		}
	})
}
