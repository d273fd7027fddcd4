package backup

import (
	"context"
	"path"
	"strings"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

const (
	// shipsWithin is twice the time between a shard's logs, if its uploads are prompt.
	shipsWithin = 2 * time.Second
	// SlowestUpload outlasts the time for which a server waits for the answer to one.
	SlowestUpload = 16 * time.Second
	// slowestPace bounds how far apart logs are expected, whatever the last ones show.
	slowestPace = time.Minute
)

// A Watch shows whether logs are added to a place by any cluster of one origin.
type Watch struct {
	place  Place
	origin string
	// next is, by shard, the id clock just after the last log that has been seen.
	next map[Source]domain.IDTime
	// spans are, by shard, the times that its last two logs cover. A shard has one upload at a time, so slow ones make both long.
	spans map[Source][2]time.Duration
	// Generations has each cluster that uses the place, and the highest generation of its bases, as of the last look. Rehearsals are left out.
	Generations map[string]domain.Generation
	// Own has those whose own place it is, or a mirror of that. The others have only been backed up there by hand.
	Own map[string]bool
}

// Watch does not contact the place.
func (p Place) Watch(origin string) *Watch {
	return &Watch{place: p, origin: origin, next: map[Source]domain.IDTime{}, spans: map[Source][2]time.Duration{},
		Generations: map[string]domain.Generation{}, Own: map[string]bool{}}
}

// Look reports whether the place has a log that no earlier look has seen.
func (w *Watch) Look(ctx context.Context) (grown bool, _ error) {
	bases, err := w.place.Bases(ctx, "")
	if err != nil {
		return false, err
	}
	keepers, err := w.place.keepers(ctx, w.origin)
	if err != nil {
		return false, err
	}
	for _, cluster := range keepers { // which may have no base yet
		w.Generations[cluster] = max(w.Generations[cluster], 0)
		w.Own[cluster] = true
	}
	newest := map[Source]*Base{}
	for _, b := range bases {
		if b.Origin == w.origin && !b.Rehearsal {
			newest[b.Source] = b
			w.Own[b.Cluster] = w.Own[b.Cluster] || b.Set == ""
			w.Generations[b.Cluster] = max(w.Generations[b.Cluster], b.Generation)
		}
	}
	for of, b := range newest {
		if _, known := w.next[of]; !known { // the id clock is never slower than time, and an hour allows for this machine's date
			w.next[of] = b.At.Clock.Add(max(time.Since(dateOf(b.At))-time.Hour, 0))
		}
		for l, err := range w.place.Logs(ctx, of, w.next[of]) {
			if err != nil {
				return grown, err
			}
			w.next[of] = l.To.Clock + 1
			w.spans[of] = [2]time.Duration{w.spans[of][1], time.Duration(l.To.Wall - l.From.Wall)}
			grown = true
		}
	}
	return grown, nil
}

// keepers returns the clusters whose servers keep a register in the place: an authority's or, with no id, any.
func (p Place) keepers(ctx context.Context, authority string) (clusters []string, _ error) {
	entries, err := Register{p.Place, path.Join("revoked", authority)}.Read(ctx)
	for e := range entries {
		if cluster, _, is := strings.Cut(string(e), "-server-"); is {
			clusters = append(clusters, cluster)
		}
	}
	return clusters, err
}

// LookAgain goes on until it finds a log, for twice as long as a shard has lately taken to ship one, and for some time at least.
// Otherwise: each upload takes 5 s; no log comes in the 2 s for which a restore watches; it replaces a cluster that runs.
func (w *Watch) LookAgain(ctx context.Context, least time.Duration) (grown bool, _ error) {
	for _, last := range w.spans {
		least = max(least, 2*min(last[0], last[1], slowestPace))
	}
	for range max(least/shipsWithin, 1) {
		select {
		case <-time.After(shipsWithin):
		case <-ctx.Done():
			return false, ctx.Err()
		}
		if grown, err := w.Look(ctx); grown || err != nil {
			return grown, err
		}
	}
	return false, nil
}

// Ships follows a look, and reports whether logs go on coming. One that was on its way when a server died does not count.
// It waits for each for some time at least.
func (w *Watch) Ships(ctx context.Context, least time.Duration) (bool, error) {
	if len(w.Generations) == 0 {
		return false, nil
	}
	if grown, err := w.LookAgain(ctx, least); !grown || err != nil {
		return false, err
	}
	return w.LookAgain(ctx, least)
}
