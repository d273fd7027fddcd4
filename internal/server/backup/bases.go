package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/exactname"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/server/archive"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// A Source is one shard of one cluster.
type Source struct {
	Cluster string         `json:"cluster"`
	Shard   domain.ShardID `json:"shard"`
}

func (s Source) folder(kind string) string {
	return fmt.Sprintf("%s/%s/shard-%d", kind, s.Cluster, s.Shard)
}

// baseAt returns the stem of a base whose id clock stands at a time.
func (s Source) baseAt(t domain.IDTime) string { return fmt.Sprintf("%s/%016x", s.folder("bases"), t) }

const rowsDate = "20060102T150405Z"

// rowsAt returns the stem of rows that are written at a date.
func (s Source) rowsAt(date time.Time) string {
	return path.Join(s.folder("rows"), date.UTC().Format(rowsDate))
}

// A Base is one shard's backup in a place. Each shard takes its own, and the logs bring them all to one time.
type Base struct {
	Source
	// Shards is how many its rows know of. An unborn shard's own number is not below that.
	Shards int    `json:"shards"`
	Origin string `json:"origin"`
	// Set is shared by the bases that tollgate backup made of one cut, which need no logs. Others have none.
	Set string `json:"set,omitempty"`

	Life       domain.Generation `json:"life"`
	At         shard.Point       `json:"at"`
	Lease      domain.LeaseTime  `json:"lease_time"`
	Version    version.Number    `json:"version"`
	Generation domain.Generation `json:"generation"`
	Rehearsal  bool              `json:"rehearsal,omitempty"`

	// Recipients are the public keys to which its rows and history are encrypted, if they are.
	Recipients []string `json:"recipients,omitempty"`
	Rows       []Object `json:"rows"`
	// History has every segment that the rows call sealed, from the first on.
	History []Object `json:"history"`

	// Object is where it was read from.
	Object Object `json:"-"`
	// While it is written, the segments through relied are not read back from the place: an earlier base has them, or the archive does.
	relied uint64
}

// Sealed reports whether it is encrypted.
func (b *Base) Sealed() bool { return len(b.Recipients) > 0 }

// Bases returns a cluster's bases, or with no id every cluster's. Each shard's are oldest first. It leaves out any that is damaged.
func (p Place) Bases(ctx context.Context, cluster string) ([]*Base, error) {
	return p.basesIn(ctx, path.Join("bases", cluster))
}

// Unreadable returns why Bases leaves out each that it does.
func (p Place) Unreadable(ctx context.Context, cluster string) (damage []error, _ error) {
	_, damage, err := p.readBases(ctx, path.Join("bases", cluster), func(*Base) bool { return false })
	return damage, err
}

func (p Place) basesIn(ctx context.Context, folder string) ([]*Base, error) {
	bases, _, err := p.readBases(ctx, folder, func(*Base) bool { return true })
	return bases, err
}

// readBases leaves the History out of those that do not need it. Each names every segment that its shard has ever sealed.
func (p Place) readBases(ctx context.Context, folder string, needsHistory func(*Base) bool) (bases []*Base, damage []error, _ error) {
	for o, err := range p.objects(ctx, folder, "") {
		if err != nil {
			return nil, nil, err
		}
		if _, _, ours := parseBase(o); !ours {
			continue
		}
		text, err := p.get(ctx, o)
		switch {
		case errors.Is(err, archive.ErrMissing): // it has just expired
			continue
		case errors.Is(err, archive.ErrCorrupt):
			damage = append(damage, err)
			continue
		case err != nil:
			return nil, nil, err
		}
		b := &Base{Object: o}
		if err := json.Unmarshal(text, b); err != nil {
			return nil, nil, fmt.Errorf("%s in %s: %w", o.Name, p, err)
		}
		if !needsHistory(b) {
			b.History = nil
		}
		if path.Dir(o.Name) == b.folder("bases") { // or it is somebody's copy
			shareHistory(bases, b)
			bases = append(bases, b)
		}
	}
	return bases, damage, nil
}

// shareHistory has the earlier bases use a later one's list of segments, as far as theirs are its beginning.
func shareHistory(earlier []*Base, later *Base) {
	for _, b := range slices.Backward(earlier) {
		if b.Source != later.Source {
			return
		}
		if n := len(b.History); n > 0 && sharedHistory(b, later) == uint64(n) {
			b.History = later.History[:n:n]
		}
	}
}

// parseBase reports false unless an object is named exactly as a base is.
func parseBase(o Object) (id domain.ShardID, clock domain.IDTime, ours bool) {
	parts := strings.SplitN(o.stem(), "/", 3)
	ours = len(parts) == 3 && exactname.Scan(parts[2], "shard-%d/%016x", &id, &clock)
	return id, clock, ours
}
