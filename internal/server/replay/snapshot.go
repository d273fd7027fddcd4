package replay

import (
	"bytes"
	"fmt"

	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// A Snapshot is a store's rows as a backup.Part.
type Snapshot struct {
	View *store.View
	// Older gives the segments whose rows the store no longer has.
	Older func(*shard.Segment) ([]byte, error)
}

func (s Snapshot) Rows(visit func(key, value []byte)) (err error) {
	defer store.Recover(&err)
	for _, live := range shard.UnsealedRanges(s.View) {
		for key, value := range s.View.Range(live) {
			visit(key, value)
		}
	}
	return nil
}

func (s Snapshot) Segment(g *shard.Segment) (_ []byte, err error) {
	defer store.Recover(&err)
	if g.Number <= store.Collected(s.View) {
		return s.Older(g)
	}
	var file bytes.Buffer
	postings, payments := history.RowsOf(s.View, shard.RowsBetween(shard.SegmentOn(s.View, g.Number-1), *g))
	summary, err := segment.Write(&file, g.Version, postings, payments)
	if err == nil && summary.Hash != g.Hash {
		return nil, fmt.Errorf("the rows of segment %d do not have the hash that its leader logged", g.Number)
	}
	return file.Bytes(), err
}
