package provision

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	"github.com/tollgate-clearing/tollgate/internal/node/shipper"
	"github.com/tollgate-clearing/tollgate/internal/ops/cut/cuttest"
	"github.com/tollgate-clearing/tollgate/internal/ops/salvage"
	"github.com/tollgate-clearing/tollgate/internal/server/archive"
	"github.com/tollgate-clearing/tollgate/internal/server/archive/memorytest"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

func soundBucket(t *testing.T) string {
	return memorytest.Bucket(t, func(http.ResponseWriter, *http.Request) bool { return false })
}

// An unsettled cluster's leaders come and go, each with one of two places, and with one of two keys or none.
type unsettled struct {
	*shipping
	*rand.Rand
	places []string
	keys   []*age.X25519Identity
	// decayed has the objects that have been damaged in the first place, and are still there. Only a check notices those.
	decayed []string
	claims  map[string]int
}

func (c *unsettled) recipients(key int) []string {
	if key == len(c.keys) {
		return nil
	}
	return []string{c.keys[key].Recipient().String()}
}

func (c *unsettled) survey(id domain.ShardID) shipper.Holdings {
	s := c.Shard(id)
	return must(c.keeper(id).Survey(c.t.Context(), shipper.Standing{Version: s.Version, At: s.Point(), Lease: s.Now.Lease, Shards: len(c.shipped)}))
}

func (c *unsettled) step() {
	id, first := domain.ShardID(c.IntN(len(c.shipped))), must(archive.Open(c.places[0]))
	switch c.IntN(10) {
	case 0:
		c.settings[id].Address = c.places[c.IntN(len(c.places))]
	case 1:
		c.settings[id].Recipients = c.recipients(c.IntN(len(c.keys) + 1))
	case 2, 3: // an operator notices
		c.settings = slices.Repeat(c.settings[id:id+1], len(c.settings))
	case 4:
		objects := must(first.List(c.t.Context()))
		o := objects[c.IntN(len(objects))]
		must(first.Put(c.t.Context(), o.Name, strings.NewReader(strings.Repeat("x", int(o.Size))), o.Size))
		c.decayed = append(c.decayed, o.Name)
	case 5, 6:
		c.mend(first)
	}
	c.ship(time.Minute)
	for id := range domain.ShardID(len(c.shipped)) { // a leader that is soon deposed finishes no backup
		if found := c.survey(id); (found.BaseDueIn <= 0 || found.End != c.shipped[id]) && c.IntN(3) > 0 {
			c.backUp(id)
		}
	}
	c.ship(time.Minute)
}

// mend deletes the damaged objects, and the backups that they were part of.
func (c *unsettled) mend(place *archive.Place) {
	for _, b := range must(backup.Place{Place: place}.Bases(c.t.Context(), "")) {
		if slices.Contains(c.decayed, b.Rows[0].Name) {
			c.decayed = append(c.decayed, b.Object.Name)
		}
	}
	for _, name := range c.decayed {
		c.check(place.Remove(c.t.Context(), name))
	}
	c.decayed = nil
}

// restore returns the earliest point that it gives a shard. It has one key, or none.
func (c *unsettled) restore(place string, recipients []string) (time.Time, error) {
	o := salvage.Options{From: place, Cut: salvage.Nowhere, Scratch: c.t.TempDir()}
	for _, key := range c.keys {
		if slices.Contains(recipients, key.Recipient().String()) {
			o.Keys = append(o.Keys, key)
		}
	}
	report, err := salvage.Run(c.t.Context(), o)
	if err != nil {
		return time.Time{}, err
	}
	reached := slices.MinFunc(report.Replay.Stops, func(a, b clusterfile.Stop) int { return int(a.Wall - b.Wall) })
	return time.Unix(0, int64(reached.Wall)), nil
}

// expectRestored allows for one log, since a cut lies below its last entry.
func (c *unsettled) expectRestored(claimant, place string, recipients []string, claimed time.Time) {
	c.claims[claimant]++
	if reached, err := c.restore(place, recipients); err != nil || claimed.Sub(reached) > time.Minute {
		c.t.Fatalf("%s vouches for %v, and a restore reaches %v: %v", claimant, claimed, reached, err)
	}
}

// checkClaims restores whatever the leaders' surveys, or a check, call sound. Leaders' keys are compared by tollgate status.
func (c *unsettled) checkClaims() {
	whole := len(c.decayed) == 0
	for id := range domain.ShardID(len(c.shipped)) {
		found := c.survey(id)
		whole = whole && found.End == c.shipped[id] && found.Lacking == nil && found.Behind == nil && slices.Equal(c.settings[id].Recipients, c.settings[0].Recipients)
	}
	if whole {
		c.expectRestored("a survey", c.settings[0].Address, c.settings[0].Recipients, time.Unix(0, int64(c.shipped[0].Wall)))
	}
	place := must(backup.OpenPlace(c.places[0]))
	sound, err := place.Check(c.t.Context())
	if err != nil {
		return
	}
	if len(c.decayed) > 0 {
		c.t.Fatalf("the check passes, though %s is damaged", c.decayed[0])
	}
	plan := must(place.Plan(c.t.Context(), c.config.ID, time.Time{}))
	if recipients := plan.Shards[0].Recipients; sound[0].Encrypted != (recipients != nil) {
		c.t.Fatalf("the check finds %+v, and shard 0's keys are %q", sound[0], recipients)
	}
	c.expectRestored("a check", c.places[0], plan.Shards[0].Recipients, sound[0].Time)
}

func TestWhateverIsCalledSoundIsRestored(t *testing.T) {
	shorttest.Skip(t)
	claims := map[string]int{}
	for seed := range uint64(5) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				c := &unsettled{Rand: rand.New(rand.NewPCG(seed, 0)), places: []string{soundBucket(t), soundBucket(t)}, claims: claims,
					keys: []*age.X25519Identity{must(age.GenerateX25519Identity()), must(age.GenerateX25519Identity())}}
				c.shipping = newShipping(t, 2, clusterfile.Backups{Address: c.places[0], Recipients: c.recipients(0)})
				for range 12 {
					c.step()
					c.checkClaims()
				}
			})
		})
	}
	if len(claims) < 2 {
		t.Errorf("the claims that were tried are %v", claims)
	}
}

// Nothing ships to such a place, or looks for a mark there. So it is as a backup's folder is.
func TestAPlaceOfBackupsByHandIsRestoredWithNoWordOfTheOldServers(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		c, byHand := startShipping(t, soundBucket(t)), soundBucket(t)
		taken, _ := cuttest.New(c.Rows(), 1)
		taken.Origin = c.config.Origin()
		must(taken.BackUpTo(t.Context(), must(backup.OpenPlace(byHand))))
		_, err := InitFromBackup(t.Context(), t.TempDir(), tinyConfig(), Restore{Backup: byHand, Generation: 5})
		c.check(err)
		_, err = InitFromBackup(t.Context(), t.TempDir(), tinyConfig(), Restore{Backup: c.config.Backups.Address, Generation: 5})
		if err == nil || !strings.Contains(err.Error(), "--stopped") {
			t.Errorf("from the cluster's own place, the restore ends with %v", err)
		}
	})
}
