package shard_test

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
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
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

var record = flag.Bool("record", false, "record the newest version's logs, and any log's behaviour, where missing; it overwrites nothing")

// TestRecordedLogs applies the logs that were recorded for each version that this release has, and compares two things.
//
// NAME.txt.zst has a log's behaviour: the answers, outcomes, messages, accounts and leases after each entry. If that differs,
// a replica that restarts on this release could change an outcome. Make the change under a new version.
//
// The file layout has a hash of each table of rows, and of the checksums that replicas compare. Those may change,
// if what the release before stored still opens. CONTRIBUTING.md has the steps for both.
func TestRecordedLogs(t *testing.T) {
	if *record {
		saveLogs(t, "crowds", crowds)
		for seed := uint64(1); seed <= 12; seed++ {
			saveLogs(t, fmt.Sprint("seed-", seed), func() [][][]byte { return sim.Run(seed, nil).Logs })
		}
	}
	for _, v := range version.This.Versions() {
		t.Run(v.String(), func(t *testing.T) {
			t.Parallel()
			paths, _ := filepath.Glob(recordedPath(v, "*"+logsSuffix))
			if len(paths) == 0 {
				t.Fatalf("version %v has no recorded logs: run go test ./internal/shard -run RecordedLogs -record -rewrite", v)
			}
			hashes := layout{}
			for _, path := range paths {
				var logs recordedLogs
				if err := codec.Decode(readPacked(t, path), &logs); err != nil {
					t.Fatal(err)
				}
				checkBehaviour(t, strings.TrimSuffix(path, logsSuffix)+".txt.zst", logs.replay(hashes))
			}
			checkLayout(t, recordedPath(v, "layout"), hashes)
		})
	}
}

func checkBehaviour(t *testing.T, path, behaviour string) {
	if _, err := os.Stat(path); err != nil && *record {
		writePacked(t, path, []byte(behaviour))
	}
	was := strings.Split(string(readPacked(t, path))+"the end", "\n")
	is := strings.Split(behaviour+"the end", "\n")
	var entry string
	for i := range min(len(was), len(is)) {
		if was[i] != is[i] {
			t.Errorf("%s: the behaviour differs, first at %s\nwas: %s\nis:  %s", path, entry, was[i], is[i])
			return
		}
		if !strings.HasPrefix(is[i], " ") {
			entry = is[i]
		}
	}
}

func checkLayout(t *testing.T, path string, hashes layout) {
	var lines, changed []string
	recorded, _ := os.ReadFile(path)
	for _, part := range slices.Sorted(maps.Keys(hashes)) {
		line := fmt.Sprintf("%016x %s\n", hashes[part], part)
		lines = append(lines, line)
		if !strings.Contains(string(recorded), line) {
			changed = append(changed, part)
		}
	}
	switch text := strings.Join(lines, ""); {
	case t.Failed(), text == string(recorded):
	case flag.Lookup("rewrite").Value.String() != "true": // the stories' library declares it
		t.Errorf("%s: the behaviour is the same, but these are stored differently: %s. If that is meant, run this again with -rewrite", path, strings.Join(changed, ", "))
	default:
		if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
}

// recordedLogs has the entries of each shard of one cluster.
type recordedLogs [][][]byte

func (l *recordedLogs) Fields(c *codec.Coder) {
	codec.Each(c, (*[][][]byte)(l), func(c *codec.Coder, log *[][]byte) { codec.Each(c, log, (*codec.Coder).Bytes) })
}

// replay returns the logs' behaviour, and adds their rows to hashes. It loads each shard again after every fifth entry.
func (l recordedLogs) replay(hashes layout) string {
	var behaviour strings.Builder
	for id, entries := range l {
		disk := &hashedRows{Memory: rows.Memory{}, tables: map[byte]uint64{}}
		o := observer{out: &behaviour, sent: make([]uint64, len(l)), accounts: map[domain.AccountID]domain.Account{}}
		var reader shard.EntryReader
		for i, data := range entries {
			if i%5 == 0 {
				o.Shard = shard.Load(domain.ShardID(id), topologyOf(len(l)), disk)
			}
			fmt.Fprintf(&behaviour, "entry %d of shard %d\n", i+1, id)
			entry, err := reader.Read(data)
			if err != nil {
				o.note("does not decode:", err.Error())
				break
			}
			o.apply(entry)
			o.Checkpoint(disk)
			hashes.add("the checksums that replicas compare", o.Progress.Checksum)
			for table, hash := range disk.tables {
				hashes.add("table "+string(table), hash)
			}
		}
	}
	return behaviour.String()
}

// An observer writes down what a shard does that a caller or another shard could see.
type observer struct {
	*shard.Shard
	out      *strings.Builder
	sent     []uint64                            // the last message written down, by receiver
	accounts map[domain.AccountID]domain.Account // as last written down
}

func (o *observer) apply(e *shard.Entry) {
	for i, result := range o.Apply(e) {
		what := fmt.Sprintf("%s by %v:", reflect.TypeOf(e.Calls[i].Request).Elem().Name(), e.Calls[i].Caller)
		if problem, refused := result.Answer.(*domain.Problem); refused {
			o.note(what, "refused as "+problem.Reason.String()) // a release may change the words
		} else if result.Payment != nil {
			o.note(what, result.Payment.View())
		} else {
			o.note(what, result.Answer)
		}
	}
	for _, p := range slices.Concat(o.Coordinator.Authorised, o.Coordinator.Decided) {
		o.note("outcome:", p.View())
	}
	for to, sent := range o.sent {
		o.sent[to] = o.Ends.Last(domain.ShardID(to))
		for _, body := range o.Ends.Unacknowledged(domain.ShardID(to), sent+1, o.sent[to]) {
			var m commit.Message
			commit.Messages.Fields(rows.Reader(body), &m)
			o.note(fmt.Sprintf("%s to shard %d:", reflect.TypeOf(m).Elem().Name(), to), m)
		}
	}
	for _, resource := range slices.Compact(slices.Clone(o.Leases.Changed)) {
		o.note(fmt.Sprintf("leases on %v:", resource), o.Leases.Inspect(resource))
	}
	for passed := 0; passed < o.Ledger.Len(); {
		var page []domain.Account
		page, passed = o.Ledger.List(0, uint64(passed))
		for _, account := range page {
			if !reflect.DeepEqual(o.accounts[account.ID], account) {
				o.accounts[account.ID] = account
				o.note("account:", account)
			}
		}
	}
}

func (o *observer) note(what string, value any) {
	fmt.Fprintf(o.out, "  %s", what)
	o.spell("", reflect.ValueOf(value))
	o.out.WriteByte('\n')
}

// spell leaves out zeros, so that a field which only a later version sets changes nothing.
func (o *observer) spell(name string, v reflect.Value) {
	switch kind := v.Kind(); {
	case !v.IsValid(), v.IsZero():
	case kind == reflect.Pointer, kind == reflect.Interface:
		o.spell(name, v.Elem())
	case v.Type() == reflect.TypeFor[domain.Sum](), v.Type() == reflect.TypeFor[domain.Currency]():
		fmt.Fprintf(o.out, " %s%v", name, v)
	case kind == reflect.Struct:
		for field, value := range v.Fields() {
			if field.IsExported() || field.Anonymous {
				o.spell(field.Name+"=", value)
			}
		}
	case (kind == reflect.Slice || kind == reflect.Array) && v.Type().Elem().Kind() != reflect.Uint8:
		for i := range v.Len() {
			o.spell(name, v.Index(i))
		}
	case kind == reflect.Slice, kind == reflect.Array:
		if v.Len() > 0 {
			fmt.Fprintf(o.out, " %s#%04x", name, uint16(xxhash.Sum64(fmt.Appendf(nil, "%d", v.Interface()))))
		}
	case v.CanInt(), v.CanUint():
		fmt.Fprintf(o.out, " %s%d", name, v.Interface())
	case kind == reflect.String:
		fmt.Fprintf(o.out, " %s%q", name, v.String())
	default:
		fmt.Fprintf(o.out, " %s%v", name, v)
	}
}

func topologyOf(shards int) *domain.Topology {
	ids := make([]domain.ShardID, shards)
	for i := range ids {
		ids[i] = domain.ShardID(i)
	}
	return domain.NewTopology(ids)
}

// A layout has a running hash for each part of what shards store.
type layout map[string]uint64

func (l layout) add(part string, hash uint64) { l[part] = l[part]*0x9e3779b97f4a7c15 + hash }

// hashedRows keep a hash of each table, whatever the order of writing.
type hashedRows struct {
	rows.Memory
	tables map[byte]uint64
}

func (r *hashedRows) Set(key, value []byte) {
	r.Delete(key)
	r.Memory.Set(key, value)
	r.tables[key[0]] += xxhash.Sum64(slices.Concat(key, value))
}

func (r *hashedRows) Delete(key []byte) {
	if old := r.Get(key); old != nil {
		r.tables[key[0]] -= xxhash.Sum64(slices.Concat(key, old))
		r.Memory.Delete(key)
	}
}

const logsSuffix = ".log.zst"

func recordedPath(v version.Number, name string) string {
	return filepath.Join("recorded", v.String(), name)
}

func saveLogs(t *testing.T, name string, run func() [][][]byte) {
	path := recordedPath(version.This.Newest, name+logsSuffix)
	if _, err := os.Stat(path); err == nil {
		return
	}
	var logs recordedLogs
	for _, entries := range run() {
		logs = append(logs, slices.DeleteFunc(entries, func(e []byte) bool { return rows.Reader(e).Version == version.Trial }))
	}
	writePacked(t, path, codec.Append(nil, &logs))
}

func writePacked(t *testing.T, path string, data []byte) {
	packer, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, packer.EncodeAll(data, nil), 0o644); err != nil {
		t.Fatal(err)
	}
}

func readPacked(t *testing.T, path string) []byte {
	data, err := os.ReadFile(path)
	if err == nil {
		data, err = zstd.DecodeTo(nil, data)
	}
	if err != nil {
		t.Fatal(err)
	}
	return data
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
