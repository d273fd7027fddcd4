package cut_test

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/ops/cut"
	"github.com/tollgate-clearing/tollgate/internal/ops/cut/cuttest"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

const window = time.Minute

// An agedScene seals its history. Its third account is opened with money, and never used.
type agedScene struct {
	scene
	t    *testing.T
	paid []domain.PaymentID
	cuts uint64
	// tamper, if set, changes a copy of shard 0's rows before they are sealed.
	tamper func(rows.Memory)
}

func newAgedScene(t *testing.T) *agedScene {
	c := shardtest.New(t, 2)
	s := &agedScene{scene: scene{c, c.Account(0, 1), c.Account(1, 1)}, t: t}
	limits := domain.DefaultLimits().Shard
	limits.Window = window
	limits.SegmentRows = 100
	c.SetLimits(limits)
	c.Open(s.from, shardtest.Euros(1, 1_000_000))
	c.Open(s.to, shardtest.Euros(2, 0))
	c.Open(c.Account(0, 2), shardtest.Euros(3, 500))
	return s
}

// beginSegments makes payments, and waits until each shard has begun a segment of them.
func (s *agedScene) beginSegments() {
	var calls []call.Call
	for range 400 {
		pay := s.pay(uint64(len(s.paid)))
		id := &pay.Request.(*call.Pay).ID
		id.Time = domain.IDTimeAt(0, s.Now.Wall)
		s.paid = append(s.paid, *id)
		calls = append(calls, pay)
	}
	s.Apply(0, shard.Entry{Calls: calls})
	s.Flow()
	s.Advance(window)
	s.Advance(window)
}

// age makes payments, and lets the shards seal one more segment each.
func (s *agedScene) age() {
	s.beginSegments()
	for id, disk := range s.Rows() {
		if id == 0 && s.tamper != nil {
			s.tamper(disk)
		}
		g := shard.CatalogueOf(disk).Begun
		sealing, err := write(io.Discard, disk, g)
		check(s.t, err)
		s.Apply(domain.ShardID(id), shard.Entry{Seal: &sealing})
	}
}

func write(w io.Writer, disk rows.Memory, g shard.Segment) (sealing shard.Sealing, _ error) {
	postings, payments := history.RowsOf(disk, shard.RowsBetween(shard.SegmentOn(disk, g.Number-1), g))
	postings, payments = history.Tallied(&sealing.Tally, shard.LineageOf(disk).OfSegment(g.Number), postings, payments)
	summary, err := segment.Write(w, g.Version, postings, payments)
	sealing.Seal = shard.Seal{Number: g.Number, Hash: summary.Hash}
	return sealing, err
}

// collect has a server put files in the place of the rows of its segments, through a number.
func collect(t *testing.T, server *cuttest.Server, through uint64) {
	for number := store.Collected(server.Rows) + 1; number <= through; number++ {
		g := shard.SegmentOn(server.Rows, number)
		_, err := server.Files.Create(number, func(w io.Writer) (segment.Hash, error) {
			_, err := write(w, server.Rows, g)
			return g.Hash, err
		})
		check(t, err)
		for _, r := range shard.RowsBetween(shard.Segment{}, g).All() {
			maps.DeleteFunc(server.Rows, func(key string, _ []byte) bool { return r.Has([]byte(key)) })
		}
		store.SetCollected(server.Rows, number)
	}
}

// cut takes one. Each shard's first replica has no file, its second has one, and its third has them all.
func (s *agedScene) cut() (*cut.Cut, []*cuttest.Server) {
	c, servers := cuttest.New(s.Rows(), 3)
	s.cuts++
	c.Number = s.cuts
	for i, server := range servers {
		collect(s.t, server, []uint64{0, 1, shard.CatalogueOf(server.Rows).Sealed.Number}[i%3])
	}
	return c, servers
}

func sealedTwice(t *testing.T) *agedScene {
	s := newAgedScene(t)
	s.age()
	s.age()
	return s
}

func TestAnAuditPassesAfterASplitDuringTheFirstSeal(t *testing.T) {
	s := newAgedScene(t)
	s.beginSegments()
	for s.Topology.ShardOfAccount(s.from) == 0 {
		s.Split()
		s.Flow()
	}
	c, _ := cuttest.New(s.Rows(), 1)
	expect(t, c.Audit(t.Context()))
}

func TestAnAuditNeedsNoSegment(t *testing.T) {
	s := sealedTwice(t)
	c, servers := s.cut()
	full := c.AuditFully(t.Context())
	expect(t, full)
	for _, server := range servers {
		collect(t, server, 2)
		server.Files.Close()
		check(t, server.Files.FS.RemoveAll(server.Files.Dir))
	}
	r := c.Audit(t.Context())
	expect(t, r)
	if r.Payments != 800 || r.Committed != 800 || r.Postings != 1602 || len(r.Chains) != 2 || r.Chains[1] != full.Chains[1] || r.Chains[1].Segments != 2 {
		t.Fatal(r)
	}
	if r := c.AuditFully(t.Context()); r.Passed() {
		t.Fatalf("a full audit passed without the files:\n%s", r)
	}
}

// These are faults of the state machine, which every replica would seal alike.
func TestWhatWasWrongBeforeSealingIsFoundAfter(t *testing.T) {
	const tallies = "the sealed postings do not lead from the opening balances"
	for name, test := range map[string]struct {
		tamper         func(*agedScene, rows.Memory)
		ordinary, full string
	}{
		"a posting's balance": {func(_ *agedScene, disk rows.Memory) {
			edit(disk, rows.Postings.Key(3), func(page *ledger.Page) { (*page)[5].Balance = domain.SumOf(1) })
		}, tallies, "posting 102 shows account"},
		"a posting's link": {func(_ *agedScene, disk rows.Memory) {
			edit(disk, rows.Postings.Key(3), func(page *ledger.Page) { (*page)[5].Previous-- })
		}, tallies, "posting 102 on account"},
		"an opening's act": {func(_ *agedScene, disk rows.Memory) {
			edit(disk, rows.Postings.Key(0), func(page *ledger.Page) { (*page)[1].Act = 1 })
		}, tallies, "in the name of act 1, which did not"},
		"an abort that was posted": {func(s *agedScene, disk rows.Memory) {
			edit(disk, s.paid[7].AppendKey(rows.Settled.Key()), func(r *commit.Record) { r.State = domain.Aborted })
		}, "postings are not what was committed", "only the ledger has +0.07 EUR"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newAgedScene(t)
			s.tamper = func(disk rows.Memory) { test.tamper(s, disk) }
			s.age()
			c, servers := cuttest.New(s.Rows(), 1)
			s.tamper(servers[0].Rows)
			collect(t, servers[0], 1)
			expect(t, c.Audit(t.Context()), test.ordinary)
			if r := c.AuditFully(t.Context()); !strings.Contains(r.String(), test.full) || strings.Contains(r.String(), "server 1") {
				t.Fatal(r)
			}
		})
	}
}

func TestABalanceMustFollowFromSealedPostings(t *testing.T) {
	disks := sealedTwice(t).Rows()
	edit(disks[0], rows.Accounts.Key(0), func(page *ledger.AccountPage) { (*page)[1].Balance = domain.SumOf(501) })
	expect(t, cuttest.Audit(disks), "shard 0: the sealed postings do not lead", "EUR is not conserved")
}

func TestAFullAuditFindsAChangedRowOnAnyReplica(t *testing.T) {
	s := sealedTwice(t)
	redate := func(disk rows.Memory) {
		edit(disk, rows.Postings.Key(3), func(page *ledger.Page) { (*page)[5].At++ })
	}
	c, servers := cuttest.New(s.Rows(), 3)
	redate(servers[1].Rows)
	redate(servers[2].Rows)
	collect(t, servers[2], 2)
	collect(t, servers[5], 2)
	flipBit(t, servers[5], 2)
	expect(t, c.Audit(t.Context()))
	expect(t, c.AuditFully(t.Context()), "server 2: segment 1: damaged", "server 3: segment 1: damaged", "server 6: segment 2: damaged")

	disks := s.Rows()
	edit(disks[0], rows.Segments.Key(1), func(g *shard.Segment) { g.Hash[0]++ })
	expect(t, cuttest.Audit(disks), "segment 1 does not follow from segment 0")
}

func flipBit(t *testing.T, server *cuttest.Server, number uint64) {
	path := server.Files.FS.PathJoin(server.Files.Dir, history.Name(number, shard.SegmentOn(server.Rows, number).Hash))
	file, err := server.Files.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	check(t, err)
	b := make([]byte, 1)
	_, err = file.ReadAt(b, 100)
	check(t, err)
	_, err = file.WriteAt([]byte{b[0] ^ 1}, 100)
	check(t, err)
}

// auditRestored restores a backup, and audits all of that.
func auditRestored(t *testing.T, dir string, keys ...age.Identity) *cut.AuditReport {
	c, servers := cuttest.New([]rows.Memory{{}, {}}, 1)
	for id, server := range servers {
		config := adopt(t, dir, 1)
		part, err := backup.PartFor(dir, config, domain.ShardID(id), keys...)
		check(t, err)
		check(t, backup.Fill(config, domain.ShardID(id), part, server.Rows, server.Files))
	}
	r := c.AuditFully(t.Context())
	expect(t, r)
	return r
}

func TestALaterBackupCopiesOnlyNewSegments(t *testing.T) {
	s, dir := sealedTwice(t), t.TempDir()
	c, servers := s.cut()
	flipBit(t, servers[1], 1) // so it must come from the third
	_, err := c.BackUp(t.Context(), dir)
	check(t, err)

	s.age()
	bubbletest.Run(t, func(t *testing.T) {
		c, servers = s.cut()
		flipBit(t, servers[5], 3)
		_, err = c.BackUp(t.Context(), dir)
		refuses(t, err, "no replica of shard 1 can give segment 3")
	})
	if r := auditRestored(t, dir); r.Payments != 800 {
		t.Fatalf("after a backup that failed, the earlier has\n%s", r)
	}

	c, servers = s.cut()
	flipBit(t, servers[1], 1)
	flipBit(t, servers[2], 1) // so that it could not be copied again
	_, err = c.BackUp(t.Context(), dir)
	check(t, err)
	if r := auditRestored(t, dir); r.Payments != 1200 || r.Chains[0].Segments != 3 {
		t.Fatal(r)
	}
	if files, _ := filepath.Glob(filepath.Join(dir, "shard-*")); len(files) != 2 {
		t.Errorf("the live state of the earlier backup is still there: %v", files)
	}

	c, _ = s.cut()
	c.Cluster = "another"
	_, err = c.BackUp(t.Context(), dir)
	refuses(t, err, "another cluster")

	files, _ := filepath.Glob(filepath.Join(dir, "history-1", "*"))
	check(t, os.Truncate(files[1], 10))
	_, err = backup.Verify(dir)
	refuses(t, err, "has 10 bytes")
}

func TestAnEncryptedBackupNeedsItsKey(t *testing.T) {
	s, dir := sealedTwice(t), t.TempDir()
	key, err := age.GenerateX25519Identity()
	check(t, err)
	other, err := age.GenerateX25519Identity()
	check(t, err)
	for range 2 {
		s.age()
		c, _ := s.cut()
		_, err = c.BackUp(t.Context(), dir, key.Recipient().String())
		check(t, err)
	}
	c, _ := s.cut()
	_, err = c.BackUp(t.Context(), dir)
	refuses(t, err, "give the same ones")

	live, _ := filepath.Glob(filepath.Join(dir, "shard-*"))
	sealed, _ := filepath.Glob(filepath.Join(dir, "history-*", "*"))
	for _, path := range append(live, sealed...) {
		if content, _ := os.ReadFile(path); !bytes.HasPrefix(content, []byte("age-encryption.org/v1")) {
			t.Errorf("%s is not encrypted", path)
		}
	}
	_, err = backup.PartFor(dir, adopt(t, dir, 1), 0)
	refuses(t, err, "--key")
	_, err = backup.PartFor(dir, adopt(t, dir, 1), 0, other)
	refuses(t, err, "decrypt")
	if got := fmt.Sprint(auditRestored(t, dir, key).Payments, len(live), len(sealed)); got != "1600 2 8" {
		t.Errorf("payments, shards and segments: %s", got)
	}
}

func TestChangesOfDelegatesAreSealed(t *testing.T) {
	const changes = 300
	s := newAgedScene(t)
	for n := range domain.Revision(changes) {
		s.Call(call.Call{Caller: domain.Terminal(1, 1), Request: &call.SetDelegates{OnAccount: call.OnAccount{Account: s.from}, Replaces: n}})
	}
	s.age()
	s.age()
	c, servers := s.cut()
	servers[2].Rows.Scan(rows.Acts.Key(uint64(call.ByMembers)), func(key, _ []byte) { t.Fatalf("the act %x is still in the live state", key) })
	expect(t, c.Audit(t.Context()))
	expect(t, c.AuditFully(t.Context()))

	disks := s.Rows()
	edit(disks[0], rows.Acts.Key(uint64(call.ByMembers), 7), func(act *call.Act) { act.Caller++ })
	c, _ = cuttest.New(disks, 1)
	expect(t, c.AuditFully(t.Context()), "server 1: segment 1: damaged")
}

// The authorisation's id is sealed while it is open, so its outcome lands in a later segment, with other legs than its terms have.
func TestAPartialCaptureIsAuditedAtEveryStage(t *testing.T) {
	s, payee := newAgedScene(t), domain.Terminal(2, 1)
	audit := func() {
		t.Helper()
		c, _ := s.cut()
		expect(t, c.Audit(t.Context()))
		expect(t, c.AuditFully(t.Context()))
	}
	fee := s.Account(1, 2)
	s.Open(fee, shardtest.Euros(3, 0))
	pay := shardtest.Transfer(payer, 1<<40, s.from, s.to, 100).Request.(*call.Pay)
	pay.ID.Maker = payee
	pay.ID.Time = domain.IDTimeAt(0, s.Now.Wall) + 1
	pay.Terms.CaptureWithin = domain.MaxCaptureWithin
	pay.Terms.Legs[1].Amount = 97
	pay.Terms.Legs = append(pay.Terms.Legs, domain.Leg{Account: fee, Amount: 3, Currency: pay.Terms.Legs[0].Currency})
	s.Call(call.Call{Caller: payee, Request: pay})
	s.Call(call.Call{Caller: payer, Request: &call.Vote{ID: pay.ID, Digest: pay.Terms.Digest(pay.ID), Yes: true}})
	s.Flow()
	s.Call(call.Call{Caller: shardtest.Operator, Request: &call.SetControls{OnAccount: call.OnAccount{Account: fee}, Controls: domain.Controls{Closing: true}}})
	s.Flow()
	s.age()
	audit()

	s.Call(call.Call{Caller: payee, Request: &call.Vote{ID: pay.ID, Yes: true, Amount: 60}})
	audit() // the decision is on its way to the payee's shard
	s.Flow()
	s.age()
	s.age()
	audit()

	payOut := shardtest.Transfer(domain.Terminal(3, 1), 1, fee, s.to, 3)
	payOut.Request.(*call.Pay).ID.Time = domain.IDTimeAt(0, s.Now.Wall)
	s.Call(payOut)
	s.Flow()
	s.age()
	audit()
	books := s.Shard(1).Ledger
	if got, want := books.Account(s.to).Balance, domain.SumOf(7*int64(len(s.paid))+60); got != want || !books.Account(fee).Closed {
		t.Errorf("the payee has %v, want %v, and the fee's account is %+v, want it closed", got, want, books.Account(fee))
	}
}
