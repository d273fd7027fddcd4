package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// A life is one shard that is being aged. Whenever it is measured it has the same load: its share
// of the peak, which the checker reads, and the filler at a steady rate.
type life struct {
	*filler
	window  time.Duration
	steady  float64
	backups string
}

// An age is how the shard did for a while. The sizes are means, over that time and the replicas.
type age struct {
	span
	rows, memory float64
}

// longLife takes a shard through a long history, and compares the end with the time just after its window first filled.
func longLife(r *run) {
	r.sayFigures = true // a late failure would otherwise lose half an hour
	l := r.startLife()
	stopPaying := l.pay(l.steady)
	l.awaitArchive()
	young := l.measure()
	stopPaying()

	l.hurry(cmp.Or(r.Payments, sized[int64](r, 20_000, 100_000_000)))
	hurriedUntil := l.payers[0].line.Time()

	stopPaying = l.pay(l.steady)
	l.awaitArchive()
	l.auditAndBackUp()
	old := l.measure()
	l.compareSizes(young, old)
	audit, backup := l.auditAndBackUp()
	r.atMost("audit_s", audit.Seconds(), 30)
	r.atMost("backup_s", backup.Seconds(), 30)
	sealed := l.metric("segments_sealed")
	withFeeds, without := l.readFeeds()
	l.askTheArchive(hurriedUntil)
	l.awaitMetric("segments_reclaimed", sealed+1) // which no cut that has been closed may prevent
	l.restartAndReplace()
	stopPaying()
	l.checkBalances()
	r.say("the gateways have made %d payments, and %d violations have been found so far", l.committed.Load(), r.result.Violations)
	r.load.timed = func() { l.compareWaits(young.span, old.span, withFeeds, without) }
	r.finish()
	r.result.Committed += int(l.committed.Load())
	r.figure("payments", float64(r.result.Committed))
	// The archive has the opening balances too, and lacks the last window or so.
	r.figure("bytes_per_payment", folderBytes(filepath.Join(r.cluster.Dir, clusterfile.LocalArchive))/float64(r.result.Committed))
}

func (l *life) compareWaits(young, old span, withFeeds, without []span) {
	p99 := func(spans ...span) float64 {
		return ms(l.load.clean.where(func(p payment) bool {
			return slices.ContainsFunc(spans, func(s span) bool { return s.holds(p.due) })
		}).wait(0.99))
	}
	l.figure("p99_young_ms", p99(young))
	l.figure("p99_old_ms", p99(old))
	l.atMost("p99_growth_ratio", p99(old)/p99(young), 1.2)
	l.figure("p99_with_feeds_ms", p99(withFeeds...))
	l.figure("p99_without_feeds_ms", p99(without...))
	l.atMost("feed_p99_ratio", p99(withFeeds...)/p99(without...), 1.2)
}

func (l *life) compareSizes(young, old age) {
	l.figure("rows_young_mb", young.rows/1e6)
	l.figure("rows_old_mb", old.rows/1e6)
	l.figure("memory_young_mb", young.memory/1e6)
	l.figure("memory_old_mb", old.memory/1e6)
	growth := (old.rows + old.memory) / (young.rows + young.memory)
	if l.Full {
		l.atMost("live_bytes_growth_ratio", growth, 1.2)
	} else { // it ends before any cache has filled, so its ratio has no target
		l.figure("live_bytes_growth_ratio", growth)
	}
}

func (r *run) startLife() *life {
	l := &life{window: sized(r, 2*time.Second, 10*time.Second), steady: sized(r, 1000.0, 10_000)}
	w := r.workload()
	w.Duration = 24 * time.Hour
	w.Size.Shards = 1
	w.Size.Terminals = sized(r, 120, 2000)
	w.SetAccounts(sized(r, 10_000, 250_000))
	w.SetRate(cmp.Or(r.Rate, sized(r, 200.0, 2500)))
	limits := domain.DefaultLimits()
	limits.Shard.Window = l.window
	limits.Shard.SegmentRows = sized(r, 3000, 500_000)
	r.parts = sized(r, 1, 2)
	// The replicas keep nothing that is archived, so that old payments are read from the archive.
	r.start(w, localcluster.Options{Limits: &limits, Archive: &clusterfile.Archive{}}, 0)
	l.filler = r.newFiller(sized(r, 10_000, 1_000_000), sized(r, 2, 8), sized(r, 20, 1000), sized[uint64](r, 500, 50_000))

	var err error
	l.backups, err = os.MkdirTemp("", "tollgate-backup-")
	r.must(err)
	r.cleanups = append(r.cleanups, func() error { return os.RemoveAll(l.backups) })
	return l
}

// awaitArchive waits until all that happened before now has left the window, and is in the archive.
func (l *life) awaitArchive() {
	l.sleep(l.window + l.window/8)
	// One segment may have been begun already, so it takes the one after that.
	wanted := l.metric("segments_sealed") + 1 + min(1, l.metric("segments_uncollected"))
	for archived := l.metric("segments_archived"); archived < wanted; archived++ {
		l.awaitMetric("segments_archived", archived+1)
	}
	l.say("%d payments have been made, and %d segments archived", l.committed.Load(), wanted)
}

func (l *life) metric(name string) int64 {
	return l.cluster.States(l.ctx, l.leader(0))[0].GetMetrics()[name]
}

func (l *life) awaitMetric(name string, least int64) {
	l.must(localcluster.Poll(l.ctx, func() error {
		if value := l.metric(name); value < least {
			return fmt.Errorf("the leader's %s has stayed at %d, and should reach %d", name, value, least)
		}
		return nil
	}))
}

func (l *life) measure() (a age) {
	var samples float64
	a.from = l.now()
	stop := l.repeat(250*time.Millisecond, func() {
		for _, state := range l.cluster.States(l.ctx, l.cluster.Servers()...) {
			if state != nil {
				a.rows += folderBytes(filepath.Join(l.cluster.DataDir(domain.MachineID(state.Server)), "state"))
				a.memory += float64(state.Metrics["rss_bytes"])
				samples++
			}
		}
	})
	l.sleep(sized(l.run, 2*time.Second, time.Minute))
	stop()
	a.to = l.now()
	a.rows /= samples
	a.memory /= samples
	l.say("a replica has %.0f MB of rows and %.0f MB of memory", a.rows/1e6, a.memory/1e6)
	return a
}

// folderBytes passes over files that vanish while it looks.
func folderBytes(dir string) (bytes float64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			bytes += float64(info.Size())
		}
		return nil
	})
	return bytes
}

// hurry pays as fast as the shard can, until the filler has made so many payments. Backups go on, as they would in a long life.
func (l *life) hurry(payments int64) {
	began, before := time.Now(), l.committed.Load()
	stopPaying := l.pay(unpaced)
	stopBackups := l.repeat(time.Minute, func() { l.backUpNow() })
	stopTelling := l.repeat(20*time.Second, func() {
		l.say("%d payments, %d segments sealed and %d archived", l.committed.Load(), l.metric("segments_sealed"), l.metric("segments_archived"))
	})
	for l.committed.Load() < payments {
		l.sleep(50 * time.Millisecond)
	}
	stopPaying()
	l.figure("hurried_per_s", float64(l.committed.Load()-before)/time.Since(began).Seconds())
	stopTelling()
	stopBackups()
}

// auditAndBackUp times each as its command would run, with a cut of its own.
func (l *life) auditAndBackUp() (audit, backup time.Duration) {
	began := time.Now()
	c := l.takeCut()
	l.audit(c, "aged")
	c.Close()
	audit = time.Since(began)
	return audit, l.backUpNow()
}

func (l *life) backUpNow() time.Duration {
	began := time.Now()
	c := l.takeCut()
	defer c.Close()
	_, err := c.BackUp(l.ctx, l.backups)
	l.must(err)
	took := time.Since(began)
	l.say("a backup took %.1f s", took.Seconds())
	l.must(hollowSegments(l.backups))
	return took
}

// hollowSegments gives back the disk of a backup's segments, which would be as much again as the archive.
// Each has been verified and synced, and of those that it keeps, the next backup looks only at the size.
func hollowSegments(dir string) error {
	return filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err != nil || filepath.Ext(path) != ".seg" {
			return err
		}
		return errors.Join(os.Truncate(path, 0), os.Truncate(path, info.Size()))
	})
}

// readFeeds has every payee ask for a page of its feed each second, from the beginning of its history.
// Spells with and without readers alternate, so that whatever else the machine does falls on both.
func (l *life) readFeeds() (with, without []span) {
	readers := make([]*client.Client, l.payees)
	l.each(len(readers), 16, func(i int) {
		readers[i] = l.dial(l.unrecorded(identity.Terminal(domain.Terminal(firstPayee+domain.MemberID(i), 1))))
	})
	cursors, last := make([]string, len(readers)), make([]uint64, len(readers))
	var pages, postings atomic.Int64
	read := func(ctx context.Context, i int) (again bool) {
		page, err := readers[i].Feed(ctx, cursors[i], 0)
		if ctx.Err() != nil {
			return false
		}
		l.must(err)
		for _, posting := range page.Postings {
			if posting.Number <= last[i] {
				l.violate("member %d's feed has posting %d after %d", firstPayee+domain.MemberID(i), posting.Number, last[i])
			}
			last[i] = posting.Number
		}
		cursors[i] = page.Cursor
		pages.Add(1)
		postings.Add(int64(len(page.Postings)))
		return page.More && len(page.Postings) == 0
	}
	spell, spells := sized(l.run, time.Second, 7*time.Second), sized(l.run, 1, 3)
	for range spells {
		quiet := l.now()
		l.sleep(spell)
		loud := l.now()
		ctx, cancel := context.WithTimeout(l.ctx, spell)
		l.crowd(len(readers), func(i int) {
			l.sleep(time.Second * time.Duration(i) / time.Duration(len(readers)))
			stop := l.repeat(time.Second, func() {
				for read(ctx, i) {
				}
			})
			<-ctx.Done()
			stop()
		})()
		cancel()
		without = append(without, span{quiet, loud})
		with = append(with, span{loud, l.now()})
		l.sleep(spell / 7) // for the last reads to end
	}
	seconds := float64(spells) * spell.Seconds()
	l.atLeast("feed_pages_per_s", float64(pages.Load())/seconds, 0.9*float64(len(readers))) // or the load was not the one intended
	l.figure("feed_postings_per_s", float64(postings.Load())/seconds)
	for _, c := range readers {
		c.Close()
	}
	return with, without
}

func (l *life) askTheArchive(before uint64) {
	reads := l.cluster.Sum(l.ctx, "archive_reads_total")
	waits := l.askAboutOld(before)
	if l.cluster.Sum(l.ctx, "archive_reads_total") == reads {
		l.must(errors.New("no old payment was read from the archive"))
	}
	l.figure("old_payments_asked", float64(len(waits)))
	l.atMost("old_status_p99_ms", ms(quantile(waits, 0.99)), 100)
}

// restartAndReplace kills each server in turn, and then gives one an empty disk. Each is timed from its start until it is ready.
func (l *life) restartAndReplace() {
	start := func(id domain.MachineID) float64 {
		began := time.Now()
		l.must(l.cluster.Restart(id))
		l.ready()
		l.say("server %d was ready after %.2f s", id, time.Since(began).Seconds())
		return time.Since(began).Seconds()
	}
	var slowest float64
	for _, id := range l.cluster.Servers() {
		l.cluster.Kill(id)
		l.inject("server %d is killed", id)
		l.leader(0) // an election is no part of a restart
		slowest = max(slowest, start(id))
		l.sleep(sized(l.run, 0, 3*time.Second))
	}
	l.atMost("restart_s", slowest, 2)

	_, follower, _ := l.replicas(0)
	l.cluster.Kill(follower)
	l.must(l.cluster.WipeDisk(follower))
	l.inject("server %d has lost its disk", follower)
	l.atMost("replace_s", start(follower), 60)
}
