//go:build linux

package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tollgate-clearing/tollgate/client"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A scene is a run whose faults follow a script, since chance would seldom bring them together or keep them up for so long.
// Its record is held to all the same rules.
type scene struct {
	shards   int    // if not the flag's
	replicas uint32 // likewise
	machines int    // likewise
	window   time.Duration
	settings map[string]string
	load     time.Duration // about how long it plays, if the usual load goes on meanwhile
	syncs    bool          // its servers' syncs go through a device
	clocks   bool          // its servers' clocks can be stepped
	play     func(*world)
}

var longLeases = map[string]string{"max_lease": "2m", "max_hold": "10m"}

var scenes = map[string]scene{
	"slow-syncs":      {load: 35 * time.Second, syncs: true, play: (*world).playSlowSyncs},
	"cut-shards":      {shards: 2, load: 35 * time.Second, play: (*world).playCutShards},
	"long-pause":      {shards: 2, settings: longLeases, play: (*world).playLongPause},
	"long-outage":     {shards: 2, settings: longLeases, play: (*world).playLongOutage},
	"long-queue":      {shards: 2, settings: longLeases, play: (*world).playLongQueue},
	"two-frozen":      {shards: 2, replicas: 5, window: time.Hour, play: (*world).playTwoFrozen},
	"closing":         {shards: 2, play: (*world).playClosing},
	"voter-behind":    {shards: 2, window: time.Hour, play: (*world).playVoterBehind},
	"repair":          {shards: 3, machines: 9, settings: map[string]string{"repair_after": repairAfter.String()}, load: 45 * time.Second, play: (*world).playRepair},
	"burst":           {shards: 2, window: 15 * time.Second, settings: map[string]string{"segment_rows": "5000"}, load: 30 * time.Second, play: (*world).playBurst},
	"quiet":           {play: (*world).playQuiet},
	"clock-behind":    {shards: 2, load: 50 * time.Second, clocks: true, play: (*world).playClockBehind},
	"clocks-jump":     {shards: 2, window: time.Hour, clocks: true, play: (*world).playClocksJump},
	"decayed-place":   {shards: 2, window: 2 * time.Second, settings: map[string]string{"segment_rows": "150", "keep_bytes": "0"}, load: 30 * time.Second, play: (*world).playDecayedPlace},
	"decayed-archive": {shards: 2, window: 2 * time.Second, settings: map[string]string{"segment_rows": "150", "keep_bytes": "1000000000", "keep_for": "15s"}, load: 40 * time.Second, play: (*world).playDecayedArchive},
}

// strike plays one episode of a scene, which heals when the function returns.
func (w *world) strike(kind string, faults func(*episode)) {
	for _, n := range w.servers() {
		w.describe(n)
	}
	e := w.newEpisode(w.random("scene", kind))
	e.begin(kind, faults)
	e.heal()
}

func (w *world) playSlowSyncs() {
	time.Sleep(5 * time.Second)
	w.strike("slow-syncs", func(e *episode) {
		e.slowSyncs(600*time.Millisecond, e.ofShard(e.shardOf(e.victim()))...)
		time.Sleep(25 * time.Second)
	})
	time.Sleep(5 * time.Second)
}

func (w *world) playCutShards() {
	time.Sleep(5 * time.Second)
	w.strike("cut-from-shards", func(e *episode) {
		e.cutFromShards()
		e.applyRules()
		time.Sleep(25 * time.Second)
	})
	time.Sleep(5 * time.Second)
}

// playClosing closes an account just as the shards are cut apart. Once a read has shown that, it is paid from every shard.
func (w *world) playClosing() {
	const account = firstClean
	s, payer := story{w, w.random("closing")}, term(bystander, 1)
	payments := func() (requests []*pb.Request) {
		for a := range uint64(5) {
			t := client.Transfer(account+1+a, account, 1, "EUR")
			t.VoteTimeout = 2 * time.Second
			requests = append(requests, payRequest(w.as(payer).NewID(t), t, false))
		}
		return requests
	}
	// Only some doors reach a given shard, so each request goes to many.
	atManyDoors := func(who terminal, requests ...*pb.Request) {
		for _, request := range slices.Repeat(requests, 12) {
			rng := w.random(s.rng.Uint64())
			w.busy.Go(func() { w.once(rng, who, &pb.Request{Body: request.Body}) })
		}
		time.Sleep(150 * time.Millisecond)
	}
	atManyDoors(payer, payments()...) // every shard learns that the account exists
	atManyDoors(operator, slices.Repeat([]*pb.Request{accountRequest(account)}, 3)...)
	w.busy.Wait()
	w.strike("cut-shards", func(e *episode) {
		e.Majority = true
		e.part(e.ofShard(0), e.ofShard(1))
		e.applyRules()
		atManyDoors(operator, &pb.Request{Body: &pb.Request_SetControls{SetControls: &pb.SetControlsRequest{Account: account, Closing: true}}})
		atManyDoors(payer, accountRequest(account))
		atManyDoors(payer, payments()...)
	})
	w.busy.Wait()
	atManyDoors(payer, payments()...)
	w.busy.Wait()
}

// playQuiet sends ids that are five windows old to shards that have had nothing to do.
func (w *world) playQuiet() {
	c, late := w.as(term(bystander, 1)), map[client.PaymentID]client.Terms{}
	for a := range uint64(6) {
		t := client.Transfer(firstClean+a, firstClean+(a+1)%6, 1, "EUR")
		t.VoteTimeout = time.Second
		late[c.NewID(t)] = t
	}
	time.Sleep(5 * w.rec.Window)
	for id, t := range late {
		p, err := c.Pay(patiently(), id, t)
		w.rec.probe(30, err == nil && p.Reason == client.Expired, "%v came five windows late, and was %v (%v, %v)", id, p.State, p.Reason, err)
	}
}

// playClockBehind brings most of a shard back from an outage with one clock behind, and later puts that clock right.
func (w *world) playClockBehind() {
	time.Sleep(8 * time.Second)
	w.strike("step-clock", func(e *episode) {
		shard := e.ofShard(e.shardOf(e.victim()))
		e.kill(shard...)
		time.Sleep(15 * time.Second)
		wrong := shard[0]
		e.setClocks(-10*time.Minute, wrong)
		for _, n := range shard[:replicas/2+1] {
			e.start(n)
		}
		time.Sleep(15 * time.Second)
		e.kill(wrong)
		e.setClocks(0, wrong)
		e.start(wrong)
		time.Sleep(5 * time.Second)
	})
	time.Sleep(7 * time.Second)
}

// playClocksJump has every clock jump ahead and back. After a quiet time, a payment is sent just as every server dies.
func (w *world) playClocksJump() {
	c, t := w.as(term(bystander, 1)), client.Transfer(firstClean, firstClean+1, 1, "EUR")
	t.VoteTimeout = 10 * time.Second
	w.setClocks(time.Hour, w.servers()...)
	for range 3 {
		_, _ = c.Pay(patiently(), c.NewID(t), t) // it may be aborted early
		time.Sleep(400 * time.Millisecond)
	}
	w.setClocks(0, w.servers()...)
	time.Sleep(75 * time.Second)
	id := c.NewID(t)
	w.strike("kill-all", func(e *episode) { e.kill(e.servers()...) })
	p, err := c.Pay(within(30*time.Second), id, t)
	w.rec.probe(118, err == nil && p.Committed(), "%v was made 75 s after the clocks were right again, and was %v (%v, %v)", id, p.State, p.Reason, err)
}

// copies returns the files that some places of the archive got between two times.
func (w *world) copies(from, until time.Time, places ...string) (files []string) {
	for _, place := range places {
		must(filepath.Walk(w.path("archive", place), func(path string, info os.FileInfo, err error) error {
			if err == nil && strings.Contains(path, ".seg.") && info.ModTime().After(from) && info.ModTime().Before(until) {
				files = append(files, path)
			}
			return nil // a server's draft may have gone meanwhile
		}))
	}
	if len(files) == 0 {
		must(errors.New("nothing has been archived"))
	}
	return files
}

// flip changes a bit in each tenth of the first half of some files, far from the trailer. A second call puts them back.
func flip(files []string) {
	for _, name := range files {
		b, err := os.ReadFile(name)
		must(err)
		f, err := os.OpenFile(name, os.O_WRONLY, 0)
		must(err)
		for tenth := range 5 {
			at := len(b) * (tenth + 1) / 10
			_, err = f.WriteAt([]byte{b[at] ^ 1}, int64(at))
			must(err)
		}
		must(f.Close())
	}
}

// playDecayedPlace damages one place's copies of segments that no replica has any longer. The other place is whole.
func (w *world) playDecayedPlace() {
	time.Sleep(20 * time.Second)
	w.strike("archive-decays", func(e *episode) {
		files := e.copies(e.rec.Began, time.Now().Add(-2*time.Second), "east")
		e.say("%d files", len(files))
		flip(files)
		e.undo = append(e.undo, func() { flip(files) })
		out, exit := e.command(time.Minute, "audit", "--cluster", e.dir, "--full")
		e.rec.probe(107, exit == 0 || exit == 4, "only one place of the archive is damaged, and the audit exits with %d: %s", exit, out)
		out, exit = e.command(time.Minute, "backup", e.path("fresh-backup"), "--cluster", e.dir)
		e.rec.probe(109, exit == 0, "one place of the archive is whole, and a backup fails: %s", out)
	})
	time.Sleep(5 * time.Second)
}

// playDecayedArchive damages every copy of some segments for good, while the replicas still have their own files.
func (w *world) playDecayedArchive() {
	time.Sleep(15 * time.Second)
	w.strike("archive-decays", func(e *episode) {
		files := e.copies(time.Now().Add(-6*time.Second), time.Now().Add(-2*time.Second), "east", "west")
		e.say("%d files", len(files))
		flip(files)
		time.Sleep(25 * time.Second) // keep_for ends
	})
}

// A formerLife is what a restore has lost.
type formerLife struct {
	payments map[client.PaymentID]client.Terms
	cursor   string
}

// beginRestored makes the run's cluster by restoring another, so that all the load and the faults fall on a restored cluster.
// The payments that the restore loses are kept out of the record, whose rules would miss them.
func (w *world) beginRestored() (lost formerLife) {
	w.create("former", nil, "format")
	w.mustBeWhole()
	must(w.connect(operator))
	w.openCleanAccounts()
	w.mustRun("backup", w.path("backup"), "--cluster", w.dir)
	w.mustRun("enrol", "--dir", w.dir, term(bystander, 2).String())
	keys, err := client.LoadCredentials(filepath.Join(w.dir, "terminals", term(bystander, 2).String()))
	must(err)
	c, err := client.Dial(patiently(), client.Config{Servers: w.doors(term(bystander, 2)), TLS: keys})
	must(err)
	lost.payments = map[client.PaymentID]client.Terms{}
	for a := range uint64(12) {
		t := client.Transfer(firstClean+a%6, firstClean+(a+1)%6, 1, "EUR")
		id := c.NewID(t)
		must(second(c.Pay(patiently(), id, t)))
		lost.payments[id] = t
	}
	page, err := c.Feed(patiently(), "", 0)
	must(err)
	lost.cursor = page.Cursor
	c.Close()
	w.disconnect()

	activate, err := w.restoreAs("cluster")
	must(err)
	must(os.RemoveAll(w.path("backup")))
	w.mustRun(activate...)
	w.strike("kill-all", func(e *episode) { e.kill(e.servers()...) })
	w.mustRun("close-gap", "--cluster", w.dir)
	time.Sleep(2*w.rec.Window + 2*time.Second)
	return lost
}

// askAbout sends a restored cluster, which has long passed the old one's postings, the ids and the cursor that it lost.
func (w *world) askAbout(lost formerLife) {
	cfg := w.config(term(bystander, 1), "")
	cfg.Observer = client.Observer{}
	c, err := client.Dial(within(30*time.Second), cfg)
	must(err)
	defer c.Close()
	page, err := c.Feed(patiently(), lost.cursor, 0)
	w.rec.probe(47, errors.Is(err, client.Lost), "a cursor from after the backup gave %d postings (%v), and so skips the new ones with its numbers", len(page.Postings), err)
	for id, t := range lost.payments {
		p, err := c.Pay(patiently(), id, t)
		w.rec.probe(111, errors.Is(err, client.Lost), "%v was lost, and long after the gap was closed it is %v (%v, %v)", id, p.State, p.Reason, err)
	}
}

// playTwoFrozen freezes the server of an idle voter's standby, and then that of its main stream. Every shard keeps its majority.
func (w *world) playTwoFrozen() {
	time.Sleep(5 * time.Second) // the other clients find their standbys
	before := connectedDoors()
	voter := doomedTerminal(1)
	cfg := w.config(voter, "")
	cfg.Vote = func(context.Context, client.Invitation) (bool, error) { return true, nil }
	c, err := client.Dial(patiently(), cfg)
	must(err)
	defer c.Close()
	time.Sleep(5 * time.Second)
	var standby uint32
	for socket, n := range connectedDoors() {
		if before[socket] == 0 && n != c.Server() {
			standby = n
		}
	}
	if standby == 0 {
		must(errors.New("the voter has no standby"))
	}
	w.strike("two-frozen", func(e *episode) {
		e.pause(standby)
		time.Sleep(5 * time.Second)
		e.pause(c.Server())
		time.Sleep(20 * time.Second) // docs/api.md gives it about 13 s
		payer, t := w.as(term(bystander, 1)), client.Transfer(firstClean, firstClean+1, 1, "EUR")
		t.Voters = []terminal{voter}
		t.VoteTimeout = 5 * time.Second
		p, err := payer.Pay(within(30*time.Second), payer.NewID(t), t)
		e.rec.probe(117, err == nil && p.Committed(), "20 s after both of a voter's servers froze, a payment that needs it is %v (%v, %v)", p.State, p.Reason, err)
	})
}

// connectedDoors returns the server at the other end of each of this process's connections to a door.
func connectedDoors() map[string]uint32 {
	table, err := os.ReadFile("/proc/self/net/tcp")
	must(err)
	doors := map[string]uint32{}
	for line := range strings.Lines(string(table)) {
		var row, state int
		var local string
		var address, port uint32
		_, err := fmt.Sscanf(line, "%d: %s %x:%x %x", &row, &local, &address, &port, &state)
		if err == nil && port == 7100 && state == unix.BPF_TCP_ESTABLISHED {
			doors[local] = uint32(binary.NativeEndian.AppendUint32(nil, address)[3])
		}
	}
	return doors
}
