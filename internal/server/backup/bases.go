package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"path"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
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

// rowsAt returns the stem of rows that are written at a date.
func (s Source) rowsAt(date time.Time) string {
	return path.Join(s.folder("rows"), date.UTC().Format("20060102T150405Z"))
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
}

// Sealed reports whether it is encrypted.
func (b *Base) Sealed() bool { return len(b.Recipients) > 0 }

// Bases returns a cluster's bases, or with no id every cluster's. Each shard's are oldest first. It leaves out any that is damaged.
func (p Place) Bases(ctx context.Context, cluster string) ([]*Base, error) {
	return p.basesIn(ctx, path.Join("bases", cluster))
}

func (p Place) basesIn(ctx context.Context, folder string) (bases []*Base, _ error) {
	for o, err := range p.objects(ctx, folder, "") {
		if err != nil {
			return nil, err
		}
		text, err := p.get(ctx, o)
		if isGone(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		b := &Base{Object: o}
		if err := json.Unmarshal(text, b); err != nil {
			return nil, fmt.Errorf("%s in %s: %w", o.Name, p, err)
		}
		bases = append(bases, b)
	}
	return bases, nil
}
