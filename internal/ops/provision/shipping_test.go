package provision

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/shipper"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// A shipping cluster is in memory. Its backups and logs reach a place when the test says, by the settings of each shard's leader.
type shipping struct {
	*shardtest.Cluster
	t        *testing.T
	config   *clusterfile.Config
	settings []clusterfile.Backups
	shipped  []shard.Point
}

func newShipping(t *testing.T, shards int, settings clusterfile.Backups) *shipping {
	c := &shipping{Cluster: shardtest.New(t, shards), t: t}
	c.config = must(clusterfile.New(clusterfile.Layout{Shards: shards, Replicas: 1, Hosts: []clusterfile.Host{{Name: "127.0.0.1"}}, Port: 1}))
	c.config.Archive = clusterfile.Archive{}
	c.config.Backups = settings
	c.Now.Wall = domain.WallTime(time.Now().UnixNano())
	c.Open(1, shardtest.Euros(1, 100))
	c.pass(time.Second)
	for id := range domain.ShardID(shards) {
		c.settings = append(c.settings, settings)
		c.shipped = append(c.shipped, c.Shard(id).Point())
		c.backUp(id)
	}
	return c
}

func (c *shipping) check(err error) {
	if err != nil {
		c.t.Error(err)
	}
}

// pass has every shard log an entry, some time later.
func (c *shipping) pass(d time.Duration) {
	c.Advance(d)
	for id := range domain.ShardID(c.Topology.Shards()) {
		c.Apply(id, shard.Entry{})
	}
}

func (c *shipping) keeper(id domain.ShardID) *backup.Keeper {
	config := *c.config
	config.Backups = c.settings[id]
	return must(backup.NewKeeper(&config, id))
}

func (c *shipping) backUp(id domain.ShardID) {
	chunk, disk := codec.Writer(nil), c.Rows()[id]
	for _, live := range shard.UnsealedRanges(disk) {
		for key, value := range disk.Range(live) {
			chunk.Bytes(&key)
			chunk.Bytes(&value)
		}
	}
	c.check(c.keeper(id).PutBase(c.t.Context(), func() ([]byte, bool, error) { return chunk.Buffer(), true, nil }, nil))
}

// ship lets some time pass, and puts a log of each shard.
func (c *shipping) ship(d time.Duration) {
	c.pass(d)
	for i, from := range c.shipped {
		id := domain.ShardID(i)
		c.shipped[id] = c.Shard(id).Point()
		c.check(c.keeper(id).PutLog(c.t.Context(), &shipper.Piece{Span: shipper.Span{From: from, To: c.shipped[id]}, Entries: c.Logs()[id][from.Entries:]}))
	}
}
