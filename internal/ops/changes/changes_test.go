package changes_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"maps"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/warehouse"
	"github.com/tollgate-clearing/tollgate/internal/ops/changes"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

var seeds = flag.Uint64("seeds", 4, "how many random histories are streamed")

// A reader may be killed in the middle of any line.
type reader struct {
	*warehouse.Warehouse
	w     *world
	o     changes.Options
	text  []byte
	bytes int // that it takes before it is killed
}

var errKilled = errors.New("killed")

func (w *world) reader() *reader {
	return &reader{Warehouse: warehouse.New(), w: w, o: changes.Options{From: w.config.Backups.Address, Scratch: w.t.TempDir()}}
}

func (r *reader) Write(text []byte) (int, error) {
	n, err := r.Warehouse.Write(text[:min(len(text), r.bytes)])
	r.text = append(r.text, text[:n]...)
	r.bytes -= n
	if err == nil && n < len(text) {
		return n, errKilled
	}
	return n, err
}

func (r *reader) try(most int) error {
	r.bytes = most
	r.o.After = r.Cursor
	err := changes.Run(r.w.t.Context(), r.o, r)
	r.Interrupt()
	r.text = r.text[:bytes.LastIndexByte(r.text, '\n')+1]
	return err
}

func (r *reader) catchUp() *reader {
	r.w.t.Helper()
	check(r.w.t, r.try(math.MaxInt))
	return r
}

func (r *reader) mustFail(phrase string) {
	r.w.t.Helper()
	before := len(r.text)
	if err := r.try(math.MaxInt); err == nil || !strings.Contains(err.Error(), phrase) || len(r.text) > before {
		r.w.t.Fatalf("got error %v after %q, want only one that says %q", err, r.text[before:], phrase)
	}
}

// finish ends and settles all that can be, and ships that.
func (w *world) finish() {
	for range 40 { // after a restore, no period closes until the gap has been passed
		w.Advance(200 * time.Millisecond)
	}
	for range 2 {
		w.Flow()
		w.closePeriod()
	}
	w.Flow()
	w.shipAll()
}

// agrees compares what has been read with the shards' own rows.
func (r *reader) agrees() {
	w, t := r.w, r.w.t
	t.Helper()
	r.keepsToItsProgress()
	owners, states, positions := map[uint64]uint32{}, map[string]string{}, map[warehouse.Position]string{}
	all := map[domain.Period][]domain.NetPosition{}
	settled := w.Shard(0).Ledger.LastSettled()
	for id, disk := range w.Rows() {
		s := w.Shard(domain.ShardID(id))
		for account := domain.AccountID(1); account <= w.opened; account++ {
			if a := s.Ledger.Account(account); a != nil && s.Owns(account) {
				owners[uint64(account)] = uint32(a.Owner)
				if got := r.Balances.Of(uint64(account)); got.String() != a.Balance.String() {
					t.Errorf("account %d has %v, and the stream gives it %v", account, a.Balance, got)
				}
			}
		}
		for _, table := range []rows.Table{rows.Open, rows.Late, rows.Settled} {
			disk.Scan(table.Key(), func(_, value []byte) {
				var record commit.Record
				record.Fields(rows.Reader(value))
				if s.Owns(record.ID.Anchor) && record.State != domain.Pending {
					states[record.ID.String()] = record.Word() + record.Terms.Memo
				}
			})
		}
		for period := s.Lineage().Birth().Settled + 1; period <= settled; period++ {
			all[period] = append(all[period], s.Ledger.Settlement(period, 0, 0).Positions...)
		}
	}
	for period, parts := range all {
		for _, p := range domain.Netted(parts) {
			positions[warehouse.Position{Period: uint32(period), Member: uint32(p.Member), Currency: "EUR"}] = p.Net.String()
		}
	}
	gotStates, gotPositions := map[string]string{}, map[warehouse.Position]string{}
	for id, l := range r.Payments {
		gotStates[id] = l.State + l.Terms.Memo
	}
	for p, net := range r.Positions() {
		if p.Period <= uint32(settled) {
			gotPositions[p] = net.String()
		}
	}
	same(t, "the owner", r.Owners, owners)
	same(t, "the state", gotStates, states)
	same(t, "the position", gotPositions, positions)
}

func same[K, V comparable](t *testing.T, what string, got, want map[K]V) {
	t.Helper()
	both := maps.Clone(got)
	maps.Copy(both, want)
	for key := range both {
		if got[key] != want[key] {
			t.Errorf("%s of %v is %#v, and the stream gives %#v", what, key, want[key], got[key])
		}
	}
}

var progress = regexp.MustCompile(`(?m)^.*"kind":"progress".*\n`)

// TestRandomHistoriesAgreeWithTheirShards has a reader that is killed again and again, while the cluster splits, loses logs and is restored.
func TestRandomHistoriesAgreeWithTheirShards(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			r := w.reader()
			w.shipAll()
			r.catchUp()
			w.remember()
			ship := func() { w.ship(w.anyShard(), w.IntN(2)*w.IntN(9)) }
			read := func() {
				for most := 300 + w.IntN(3000); errors.Is(r.mayBeKilled(most), errKilled) && w.IntN(4) > 0; {
					most *= 4
				}
			}
			steps := []func(){ship, ship, ship, ship, w.shipAll, w.shipAll, read, read, w.remember, func() { w.backUp(w.anyShard()) }}
			mishaps := []func(){w.split, w.loseLogs, w.restore}
			for round := range 60 {
				w.trade(6)
				steps[w.IntN(len(steps))]()
				if round%10 == 9 {
					mishaps[w.IntN(len(mishaps))]()
				}
			}
			w.finish()
			r.catchUp().agrees()
			w.reader().catchUp().agrees()

			// One that has never been killed, and comes afterwards, is given the same lines.
			late := w.reader()
			first, rest, _ := bytes.Cut(r.text, []byte("\n"))
			_, err := late.Warehouse.Write(append(bytes.Clone(first), '\n'))
			check(t, err)
			if !bytes.Equal(progress.ReplaceAll(late.catchUp().text, nil), progress.ReplaceAll(rest, nil)) {
				t.Error("a second reader is given other lines")
			}
			t.Log(r.Kinds, "and", w.Shard(0).Catalogue.Sealed.Number, "segments")
		})
	}
}

func (r *reader) mayBeKilled(most int) error {
	err := r.try(most)
	if !errors.Is(err, errKilled) && !(r.w.awaitsLogs() && strings.Contains(fmt.Sprint(err), "a restore has replaced")) {
		check(r.w.t, err)
	}
	return err
}

// awaitsLogs reports whether the place has no cut of the newest cluster yet.
func (w *world) awaitsLogs() bool {
	_, err := w.place.Plan(w.t.Context(), w.config.ID, time.Time{})
	return errors.Is(err, backup.ErrNoPlan)
}

// busyWorld has shipped some trade, all of which its reader has read.
func busyWorld(t *testing.T, seed uint64) (*world, *reader) {
	w := newWorld(t, seed)
	w.trade(40)
	w.shipAll()
	return w, w.reader().catchUp()
}

func (w *world) objects(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(w.config.Backups.Address, pattern))
	check(w.t, err)
	return paths
}

func (w *world) backUpAll() {
	for id := range w.trails {
		w.backUp(domain.ShardID(id))
	}
}

func damage(t *testing.T, path string) {
	content, err := os.ReadFile(path)
	check(t, err)
	content[len(content)/2] ^= 1
	check(t, errors.Join(os.Remove(path), os.WriteFile(path, content, 0o600)))
}

func TestASplitNeedsNoRestatement(t *testing.T) {
	t.Parallel()
	w, r := busyWorld(t, 1)
	for range 3 {
		w.split()
		w.trade(60)
	}
	w.finish()
	r.catchUp().agrees()
	if r.Kinds[changes.Gap] != 0 {
		t.Errorf("the lines are %v", r.Kinds)
	}
}

func TestARestoreUndoesWhatItTookBack(t *testing.T) {
	t.Parallel()
	w, r := busyWorld(t, 1)
	w.remember()
	w.split()
	w.trade(100)
	w.shipAll()
	r.catchUp()
	w.restore()
	w.finish()
	r.catchUp().agrees()
	if r.Kinds[changes.Restore] != 1 || r.Kinds[changes.Undone] == 0 {
		t.Errorf("the lines are %v", r.Kinds)
	}
}

func TestALaterClusterIsFollowedOnlyOnceARestoreHasMarkedTheEarlier(t *testing.T) {
	t.Parallel()
	w, r := busyWorld(t, 1)
	w.remember()
	w.restore()
	w.finish()
	check(t, os.RemoveAll(w.objects("replaced")[0]))
	if r.catchUp().Kinds[changes.Restore] != 0 {
		t.Error("the stream has gone on to a cluster that may be a stray copy")
	}
	fresh := w.reader()
	fresh.mustFail("--cluster-id")
	fresh.o.Cluster = w.config.ID
	fresh.catchUp().agrees()
}

// resealed gives a cursor that has been changed the right checksum.
func resealed(cursor string) string {
	rest := cursor[:strings.LastIndexByte(cursor, '-')]
	return fmt.Sprintf("%s-%08x", rest, crc32.ChecksumIEEE([]byte(rest)))
}

func TestACursorThatThePlaceCannotHonourIsRefused(t *testing.T) {
	t.Parallel()
	w, r := busyWorld(t, 1)
	_, stranger := busyWorld(t, 2)
	lines := progress.ReplaceAll(r.text, nil)
	good := regexp.MustCompile(`"cursor":"([^"]*)".*\n$`).FindSubmatch(lines)[1]
	for cursor, phrase := range map[string]string{
		stranger.Cursor:              "has no backup of that",
		r.Cursor[:len(r.Cursor)-1]:   "is not a cursor",
		"AQAAAA":                     "is not a cursor",
		resealed("1" + r.Cursor[1:]): "lacks the logs",
		resealed(fmt.Sprintf("%sf%s", good[:24], good[25:])): "no line",
		resealed(fmt.Sprintf("%sf%s", good[:18], good[19:])): "no line",
	} {
		wrong := w.reader()
		wrong.Cursor = cursor
		wrong.mustFail(phrase)
	}

	w.trade(20)
	w.shipAll()
	expired := w.objects("bases/*/*/*")
	w.backUpAll()
	w.finish()
	for _, path := range expired {
		check(t, os.Remove(path))
	}
	r.mustFail("keep_for")
	w.reader().catchUp().agrees()
}

func TestOfBackupsInOneMillisecondTheLastIsUsed(t *testing.T) {
	t.Parallel()
	w, r := busyWorld(t, 1)
	for range 12 {
		w.loseLogs()
	}
	w.finish()
	r.catchUp().agrees()
}

func TestAPlaceWithoutBackupsIsRefused(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		w := newWorld(t, 1)
		r := w.reader()
		r.mustFail("of every shard yet")
		w.shipAll()
		r.o.Follow = true
		r.o.Cluster = "0123456789abcdef"
		r.mustFail("check --cluster-id")
		r.o.Cluster = ""
		r.o.From = t.TempDir()
		r.mustFail("backups.address")
	})
}

func TestADamagedLogIsPassedAtTheNextBackupAndADamagedBackupForAnEarlier(t *testing.T) {
	t.Parallel()
	w, r := busyWorld(t, 1)
	w.trade(40)
	w.shipAll()
	logs := w.objects("logs/*/shard-1/*/*")
	damage(t, logs[len(logs)-1])
	r.mustFail("shard 1's log cannot be read")
	w.backUpAll()
	w.trade(40)
	w.shipAll()
	if r.catchUp().Kinds[changes.Gap] != 1 {
		t.Errorf("the lines are %v", r.Kinds)
	}

	sound := w.objects("rows/*/*/*")
	w.backUpAll()
	for _, path := range w.objects("rows/*/*/*") {
		if !strings.Contains(strings.Join(sound, " "), path) {
			damage(t, path)
		}
	}
	w.finish()
	r.catchUp()
	w.finish()
	r.catchUp().agrees()
}

func TestEncryptedBackupsNeedTheirKeys(t *testing.T) {
	t.Parallel()
	var keys [2]*age.X25519Identity
	for i := range keys {
		var err error
		keys[i], err = age.GenerateX25519Identity()
		check(t, err)
	}
	w := newWorld(t, 1, keys[0].Recipient().String())
	w.trade(40)
	w.shipAll()
	r := w.reader()
	r.mustFail("--key")
	r.o.Keys = []age.Identity{keys[1]}
	r.mustFail("--key")
	r.o.Keys = []age.Identity{keys[0]}
	r.catchUp()

	w.config.Backups.Recipients = []string{keys[1].Recipient().String()}
	w.finish()
	r.mustFail("--key")
	r.o.Keys = append(r.o.Keys, keys[1])
	r.catchUp().agrees()
}

func TestAFollowerWaitsForTheLogsThatItIsToPass(t *testing.T) {
	t.Parallel()
	w, r := busyWorld(t, 1)
	r.o.Through = time.Unix(0, int64(w.Now.Wall)).Add(time.Hour)
	ended := make(chan error)
	go func() { ended <- r.try(math.MaxInt) }()
	for _, mishap := range []func(){w.remember, w.split, w.loseLogs, w.restore} {
		w.trade(150)
		w.shipAll()
		mishap()
	}
	w.Advance(time.Minute)
	w.finish()
	w.Advance(time.Hour)
	w.shipAll()
	check(t, <-ended)
	r.agrees()
}

func TestSinceLeavesOutWhatCameBefore(t *testing.T) {
	t.Parallel()
	w, whole := busyWorld(t, 1)
	w.Advance(time.Second)
	w.shipAll()
	recent, before := w.reader(), len(whole.catchUp().text)
	recent.o.Since = time.Unix(0, int64(w.Now.Wall)).Add(-time.Hour)
	recent.mustFail("do not reach back")
	recent.o.Since = time.Unix(0, int64(w.Now.Wall))
	w.Advance(time.Second)
	for range 10 {
		w.pay()
	}
	w.shipAll()
	want := progress.ReplaceAll(whole.catchUp().text[before:], nil)
	if got := progress.ReplaceAll(recent.catchUp().text, nil); len(got) == 0 || !bytes.Equal(got, want) {
		t.Errorf("got\n%s\nwant\n%s", got, want)
	}

	// One that is killed before its first payment, and run again with a later "now", misses nothing.
	killed := w.reader()
	killed.o.Since = recent.o.Since
	if err := killed.try(bytes.Index(recent.text, []byte(`"kind":"payment"`))); !errors.Is(err, errKilled) {
		t.Fatal(err)
	}
	killed.o.Since = time.Unix(0, int64(w.Now.Wall))
	if got := progress.ReplaceAll(killed.catchUp().text, nil); !bytes.Equal(got, want) {
		t.Errorf("after a kill, got\n%s\nwant\n%s", got, want)
	}
}

func TestAFileIsTakenUpAfterItsLastWholeLine(t *testing.T) {
	t.Parallel()
	_, r := busyWorld(t, 1)
	whole, path := string(r.text), filepath.Join(t.TempDir(), "changes.jsonl")
	for _, c := range []struct{ content, kept, cursor string }{
		{"", "", ""}, {whole[:5], "", ""}, {whole[:40], "", ""}, {whole, whole, r.Cursor}, {whole + whole[:40], whole, r.Cursor},
		{"notes", "notes", "refused"}, {"notes\n", "notes\n", "refused"}, {whole + "notes", whole + "notes", "refused"}, {"\n", "\n", "refused"},
	} {
		check(t, os.WriteFile(path, []byte(c.content), 0o600))
		f, cursor, err := changes.OpenFile(path)
		if err != nil {
			cursor = "refused"
		} else if _, _, err := changes.OpenFile(path); err == nil {
			t.Error("two readers can add to one file")
		}
		f.Close()
		if kept, _ := os.ReadFile(path); string(kept) != c.kept || cursor != c.cursor {
			t.Errorf("of %d bytes, %d are kept, with the cursor %q and error %v", len(c.content), len(kept), cursor, err)
		}
	}
}

func TestAKilledReadersScratchIsRemoved(t *testing.T) {
	t.Parallel()
	_, r := busyWorld(t, 1)
	check(t, os.MkdirAll(filepath.Join(r.o.Scratch, "changes-scratch-1", "work", "cut-1"), 0o700))
	if left, _ := os.ReadDir(r.catchUp().o.Scratch); len(left) > 0 {
		t.Errorf("%v are left", left)
	}
}
