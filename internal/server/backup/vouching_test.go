package backup

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/shipper"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

func (r *rig) newKey() []string {
	key, err := age.GenerateX25519Identity()
	r.check(err)
	return []string{key.Recipient().String()}
}

// useKeys is a new leader of a shard, with other settings.
func (r *rig) useKeys(id int, keys []string) {
	var err error
	r.keepers[id].like.Recipients = keys
	r.keepers[id].recipients, err = ParseRecipients(keys)
	r.check(err)
}

// shipMinute puts a log with one entry of a version.
func (r *rig) shipMinute(id, to int, v version.Number) {
	piece := &shipper.Piece{Span: shipper.Span{From: r.at(to - 1), To: r.at(to)}, Entries: [][]byte{codec.Append(nil, &shard.Entry{Version: v})}}
	r.check(r.keepers[id].PutLog(r.t.Context(), piece))
}

func (r *rig) expectCheckToFail(naming string) {
	r.t.Helper()
	if _, err := r.Check(r.t.Context()); err == nil || !strings.Contains(err.Error(), naming) {
		r.t.Errorf("the check ends with %v, and should name %s", err, naming)
	}
}

func (r *rig) summary() Summary {
	r.t.Helper()
	sound, err := r.Check(r.t.Context())
	r.check(err)
	return sound[0]
}

func TestASurveyFindsTheShardsWhoseLogsGoElsewhere(t *testing.T) {
	r := newRig(t, t.TempDir())
	r.both(1, 10)
	r.ship(0, 10, 20)
	now := r.standing(20, version.Second)
	now.Restorable = r.at(20).Clock
	found, err := r.keepers[0].Survey(t.Context(), now)
	if err != nil || !slices.Equal(found.Behind, []domain.ShardID{1}) || found.Shared != r.at(10).Clock {
		t.Errorf("the survey finds %+v: %v", found, err)
	}
	r.ship(1, 10, 20)
	if found := r.survey(20, version.Second); found.Behind != nil {
		t.Errorf("once they come, it finds %+v", found)
	}
}

func TestALogWithOtherKeysCallsForABaseAndEndsWhatCanBeRestored(t *testing.T) {
	some := newRig(t, t.TempDir())
	old, next := some.newKey(), some.newKey()
	for name, c := range map[string]struct {
		inForce, stray []string
		end            int
	}{
		"the key has changed":       {next, old, 2},
		"encryption was turned off": {nil, old, 2},
		"encryption was turned on":  {next, nil, 4},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, t.TempDir(), c.inForce...)
			r.both(1, 2)
			r.ship(1, 2, 5)
			r.useKeys(0, c.stray)
			r.shipMinute(0, 3, version.Fourth)
			r.useKeys(0, c.inForce)
			r.shipMinute(0, 4, version.Fourth)
			if found := r.survey(4, version.Second); found.BaseDueIn > 0 || found.End != r.at(c.end) {
				t.Errorf("the survey finds %+v", found)
			}
			r.expectCheckToFail("backups.recipients")
			r.base(0, 4)
			r.shipMinute(0, 5, version.Fourth)
			if found := r.survey(5, version.Second); found.BaseDueIn <= 0 || found.End != r.at(5) {
				t.Errorf("after a base, it finds %+v", found)
			}
			r.summary()
		})
	}
}

func TestABaseCountsOnlyIfAKeyInForceOpensIt(t *testing.T) {
	r := newRig(t, t.TempDir())
	old, next := r.newKey(), r.newKey()
	r.useKeys(0, old)
	r.base(0, 1)
	r.shipMinute(0, 2, version.Fourth)
	r.useKeys(0, slices.Concat(old, next))
	if found := r.survey(2, version.Second); found.End != r.at(2) {
		t.Errorf("with a further key, the survey finds %+v", found)
	}
	r.useKeys(0, next)
	if found := r.survey(2, version.Second); found.End != (shard.Point{}) {
		t.Errorf("with another key, it finds %+v", found)
	}
}

func TestEarlierVersionsLogsKeepTheirNames(t *testing.T) {
	r := newRig(t, t.TempDir())
	r.useKeys(0, r.newKey())
	b := r.base(0, 1)
	r.shipMinute(0, 2, version.Third)
	run, err := r.RunOf(t.Context(), b)
	if err != nil || !strings.HasSuffix(run.Logs[0].stem(), "_g0_s0.age") {
		t.Errorf("the logs are %+v: %v", run.Logs, err)
	}
}

func TestACheckCallsOnlyThatEncryptedWhichIs(t *testing.T) {
	r := newRig(t, t.TempDir())
	key := r.newKey()
	r.useKeys(0, key)
	r.both(1, 2)
	r.expectCheckToFail("backups.recipients")
	_, err := r.put(t.Context(), "history/shard-1/plain/1", []byte("postings"))
	r.check(err)
	r.useKeys(1, key)
	r.both(3, 4)
	if s := r.summary(); !s.Encrypted || s.InTheClear != 3 { // shard 1's first rows, its first log, and the segment
		t.Errorf("the check finds %+v", s)
	}
}

func TestACheckReadsTheOlderBackupsAndLogs(t *testing.T) {
	for name, spoil := range map[string]func(*rig) (named string){
		"damaged rows": func(r *rig) string {
			rows := r.threeBases()[0].Rows[0]
			r.damage(rows)
			return rows.Name
		},
		"missing rows": func(r *rig) string {
			first := r.threeBases()[0]
			r.check(r.Remove(t.Context(), first.Rows[0].Name))
			return first.Object.Name
		},
		"a damaged log": func(r *rig) string {
			run, err := r.RunOf(t.Context(), r.threeBases()[0])
			r.check(err)
			r.damage(run.Logs[0].Object)
			return run.Logs[0].Name
		},
		"a backup by hand that has lost a shard": func(r *rig) string {
			r.set(1)
			last := r.set(2)
			r.check(r.Remove(t.Context(), last[1].Object.Name))
			return last[0].Object.Name
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, t.TempDir())
			r.expectCheckToFail(spoil(r))
		})
	}
}

func TestASegmentThatIsStoredAgainMendsTheEarlierBackups(t *testing.T) {
	for _, deleted := range []bool{true, false} {
		r, g := newRig(t, t.TempDir()), shard.Segment{Number: 1}
		take := func(n int) *Base {
			b := r.set(n)[0]
			r.check(r.fillHistory(t.Context(), b, nil, shard.Lineage{}, []shard.Segment{g}, func(*shard.Segment) ([]byte, error) { return []byte("postings"), nil }))
			r.check(errors.Join(r.Remove(t.Context(), b.Object.Name), r.publish(t.Context(), b)))
			return b
		}
		earlier := take(1)
		r.damage(earlier.History[0])
		r.expectCheckToFail(earlier.History[0].Name)
		if deleted {
			r.check(r.Remove(t.Context(), earlier.History[0].Name))
		}
		take(2)
		r.summary()
		r.check(r.CheckHistory(t.Context(), earlier, 0))
		if content, err := r.Part(t.Context(), earlier, nil).Segment(&g); string(content) != "postings" {
			t.Errorf("the earlier backup gives %q: %v", content, err)
		}
		mirror := Copier{From: r.Place, To: newRig(t, t.TempDir()).Place}
		r.check(mirror.copyBase(t.Context(), earlier))
	}
}

func TestDigestsDifferOnlyWhereTheBackupsDo(t *testing.T) {
	digests := func(settings clusterfile.Backups) [2]int64 {
		return [2]int64{DestinationDigest(settings), ScheduleDigest(settings)}
	}
	usual := digests(clusterfile.Backups{Address: "s3://ledger/backups", Recipients: []string{"a", "b"}})
	if digests(clusterfile.Backups{Address: "s3://ledger/backups/?timeout=1m", Recipients: []string{"b", "a"}, Every: 6 * time.Hour}) != usual {
		t.Error("the same settings in other words have other digests")
	}
	for _, other := range []clusterfile.Backups{
		{Address: "s3://ledger/backups?endpoint=https://another.example", Recipients: []string{"a", "b"}},
		{Address: "s3://ledger/others", Recipients: []string{"a", "b"}},
		{Address: "s3://ledger/backups", Recipients: []string{"a"}},
		{Address: "s3://ledger/backups", Recipients: []string{"a", "b"}, KeepFor: time.Hour},
	} {
		if digests(other) == usual {
			t.Errorf("%+v has the same digests", other)
		}
	}
}

func TestABackupByHandTakesThePlaceOfNoScheduledOne(t *testing.T) {
	r := newRig(t, t.TempDir())
	r.both(1, 60, 180)
	r.set(60)
	if found := r.survey(70, version.Second); found.BaseDueIn > 0 {
		t.Errorf("the survey finds %+v", found)
	}
	r.expire(180)
	r.expectPlan(minute(30), "30 from 1 and 1")
}

func TestADamagedMarkStillShowsThatAClusterWasReplaced(t *testing.T) {
	r := newRig(t, t.TempDir())
	r.both(1, 2)
	cluster := r.keepers[0].like.Cluster
	mark, err := r.put(t.Context(), "replaced/"+cluster+"/warrant", []byte("signed"))
	r.check(err)
	r.damage(mark)
	if marks, err := r.ReplacedMarks(t.Context(), cluster); err != nil || len(marks) != 1 {
		t.Errorf("the marks are %q: %v", marks, err)
	}
	r.expectCheckToFail(mark.Name)
}

func TestACheckCountsThePlainRowsOfAnInterruptedBackup(t *testing.T) {
	r := newRig(t, t.TempDir())
	plain := &partWriter{ctx: t.Context(), place: r.Place, base: new(r.keepers[0].like)}
	r.check(errors.Join(new(Contents).copyRows(plain, func() ([]byte, bool, error) { return nil, true, nil }), plain.flush()))
	key := r.newKey()
	r.useKeys(0, key)
	r.useKeys(1, key)
	r.both(1, 2)
	if s := r.summary(); s.InTheClear != 1 {
		t.Errorf("the check finds %+v", s)
	}
}

func TestACheckNamesTheTimesThatAMissingLogLeavesOut(t *testing.T) {
	r := newRig(t, t.TempDir())
	first := r.base(0, 0)
	r.base(1, 0)
	for id := range r.keepers {
		r.ship(id, 0, 1, 2, 3, 4, 5, 6)
		r.base(id, 4)
	}
	r.base(0, 8) // whose logs have yet to come
	if holes := r.summary().Holes; holes != nil {
		t.Errorf("a whole place has the holes %v", holes)
	}
	r.set(1)
	r.set(3)
	run, err := r.RunOf(t.Context(), first)
	r.check(err)
	r.check(r.Remove(t.Context(), run.Logs[1].Name))
	if s := r.summary(); len(s.Holes) != 1 || s.Holes[0].Shard != 0 || !s.Holes[0].From.Equal(minute(1)) || !s.Holes[0].To.Equal(minute(3)) || !s.Time.Equal(minute(6)) {
		t.Errorf("without its second log, it is %+v", s)
	}
}
