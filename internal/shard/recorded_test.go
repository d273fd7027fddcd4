package shard_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/lab/sim"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

var record = flag.Bool("record", false, "record the newest version's logs that are missing; it never overwrites one")

// TestRecordedLogs applies the logs that were recorded for each version that this release has.
// If it fails, Apply has changed, and a replica that restarts on this release could change an
// outcome. Do not record them again: make the change under a new version (CONTRIBUTING.md).
func TestRecordedLogs(t *testing.T) {
	if *record {
		saveRecording(t, "crowds", crowds())
		for seed := uint64(1); seed <= 12; seed++ {
			saveRecording(t, fmt.Sprint("seed-", seed), sim.Run(seed, nil).Logs)
		}
	}
	for _, v := range slices.Compact([]version.Number{version.This.Oldest, version.This.Newest}) {
		paths, _ := filepath.Glob(recordingPath(v, "*"))
		if len(paths) == 0 {
			t.Errorf("version %v has no recorded logs: run go test ./internal/shard -record", v)
		}
		for _, path := range paths {
			recorded := loadRecording(t, path)
			for id, log := range recorded.logs {
				hashes := replay(domain.ShardID(id), len(recorded.logs), log.entries)
				if i := firstDifference(hashes, log.hashes); i >= 0 {
					t.Errorf("%s: entry %d of shard %d no longer does what it did", path, i+1, id)
				}
			}
		}
	}
}

func firstDifference(a, b []uint32) int {
	for i := range b {
		if i >= len(a) || a[i] != b[i] {
			return i
		}
	}
	return -1
}

// A recording is each shard's log, with a hash of the results and the rows after each entry.
type recording struct{ logs []recordedLog }

type recordedLog struct {
	entries [][]byte
	hashes  []uint32
}

func (r *recording) Fields(c *codec.Coder) { codec.Slice(c, &r.logs) }

func (l *recordedLog) Fields(c *codec.Coder) {
	codec.Each(c, &l.entries, (*codec.Coder).Bytes)
	codec.Uints(c, &l.hashes)
}

// replay stops at an entry that does not decode. The rows include the shard's checksum of its results.
func replay(id domain.ShardID, shards int, entries [][]byte) (hashes []uint32) {
	disk := &hashedRows{Memory: rows.Memory{}}
	s := shard.Load(id, topologyOf(shards), disk)
	for i, data := range entries {
		if i%5 == 4 {
			s = shard.Load(id, s.Topology, disk)
		}
		var entry shard.Entry
		if codec.Decode(data, &entry) != nil {
			break
		}
		s.Apply(&entry)
		s.Checkpoint(disk)
		hashes = append(hashes, uint32(disk.hash))
	}
	return hashes
}

func topologyOf(shards int) *domain.Topology {
	ids := make([]domain.ShardID, shards)
	for i := range ids {
		ids[i] = domain.ShardID(i)
	}
	return domain.NewTopology(ids)
}

// hashedRows keep a hash of their contents, whatever the order of writing.
type hashedRows struct {
	rows.Memory
	hash uint64
}

func (r *hashedRows) Set(key, value []byte) {
	r.Delete(key)
	r.Memory.Set(key, value)
	r.hash += xxhash.Sum64(slices.Concat(key, value))
}

func (r *hashedRows) Delete(key []byte) {
	if old := r.Get(key); old != nil {
		r.hash -= xxhash.Sum64(slices.Concat(key, old))
		r.Memory.Delete(key)
	}
}

func recordingPath(v version.Number, name string) string {
	return filepath.Join("recorded", v.String(), name+".zst")
}

func saveRecording(t *testing.T, name string, logs [][][]byte) {
	path := recordingPath(version.This.Newest, name)
	if _, err := os.Stat(path); err == nil {
		return
	}
	var r recording
	for id, entries := range logs {
		entries = slices.DeleteFunc(entries, func(e []byte) bool { return rows.Reader(e).Version == version.Trial })
		r.logs = append(r.logs, recordedLog{entries, replay(domain.ShardID(id), len(logs), entries)})
	}
	packer, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, packer.EncodeAll(codec.Append(nil, &r), nil), 0o644); err != nil {
		t.Fatal(err)
	}
}

func loadRecording(t *testing.T, path string) (r recording) {
	data, err := os.ReadFile(path)
	if err == nil {
		data, err = zstd.DecodeTo(nil, data)
	}
	if err == nil {
		err = codec.Decode(data, &r)
	}
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// crowds is a log that runs into each of Apply's bounds, which the stories and the seeds are too small to reach.
func crowds() [][][]byte {
	var log [][]byte
	var now domain.Stamp
	limits := domain.DefaultLimits().Shard
	limits.InvitationsPerVoter = 1 << 20
	entry := func(after time.Duration, n int, each func(i uint32) call.Call) {
		now.Lease = now.Lease.Add(after)
		e := shard.Entry{Version: version.This.Newest, Stamp: now, Limits: &limits}
		for i := range uint32(n) {
			e.Calls = append(e.Calls, each(i+1))
		}
		log = append(log, codec.Append(nil, &e))
	}
	payer, voter := domain.Terminal(1, 1), domain.Terminal(2, 1)
	pool := call.OnResource{Resource: domain.Resource{Owner: 1, Name: "pool"}}
	declare := func(uint32) call.Call {
		return call.Call{Caller: payer, Request: &call.DeclarePool{OnResource: pool, Slots: 1100}}
	}

	entry(0, 1, func(uint32) call.Call {
		return call.Call{Caller: shardtest.Operator, Request: &call.OpenAccounts{Runs: []domain.AccountRun{{First: 1, Count: 200, AccountSettings: shardtest.Euros(1, 1e6)}}}}
	})
	// More liars than there is room for evidence against.
	for amount := range int64(2) {
		entry(0, 1100, func(i uint32) call.Call { return shardtest.Transfer(domain.Terminal(1, i), 0, 3, 4, 1+amount) })
	}
	// More leases than one entry expires, and waiters with no end to their patience.
	entry(0, 1, declare)
	entry(0, 1120, func(i uint32) call.Call {
		return call.Call{Caller: domain.Terminal(1, i), Request: &call.Acquire{OnResource: pool, Ticket: 1, Serial: 1, TTL: time.Second, WaitLimit: 1 << 62}}
	})
	entry(0, 1, declare)
	// More debits than may wait for a lease, which then all fall due together.
	entry(0, 1, func(uint32) call.Call {
		return call.Call{Caller: payer, Request: &call.Acquire{OnResource: call.OnResource{Resource: domain.Resource{Account: 1}}, Ticket: 2, Serial: 2, TTL: time.Minute}}
	})
	entry(0, 17_000, func(i uint32) call.Call { return shardtest.Transfer(payer, uint64(i), 1, 2, 1, voter) })
	entry(0, 1, func(uint32) call.Call {
		fenced := shardtest.Transfer(payer, 1<<20, 1, 2, 1, voter)
		fenced.Request.(*call.Pay).Terms.Fences = []domain.Fence{{Resource: domain.Resource{Account: 1}, Token: 1101, Holder: payer}}
		return fenced
	})
	entry(20*time.Second, 0, nil)
	entry(0, 0, nil)
	// An outage that is longer than the deadline clock counts.
	now.Wall += domain.WallTime(1000 * time.Hour)
	log = append(log, codec.Append(nil, &shard.Entry{Version: version.This.Newest, NewLeader: true, Stamp: now}))
	return [][][]byte{log}
}
