package salvage_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/ops/salvage"
	"github.com/tollgate-clearing/tollgate/internal/server/archive/archivetest"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// catchUp does to a mirror what a restore will, so that a copy of it has the same point.
func (s *scene) catchUp(r provision.Restore) {
	from, err := backup.OpenPlace(r.Backup)
	check(s.t, err)
	if mirrors, _ := from.Mirrors(s.t.Context(), s.Config.ID); mirrors && r.Backup != s.Config.Backups.Address {
		_ = salvage.CatchUp(s.t.Context(), s.place(), from, r.Cluster) // the first place may be lost
	}
}

func (s *scene) marked() bool {
	marks, err := s.place().ReplacedMarks(s.t.Context(), s.Config.ID)
	check(s.t, err)
	return len(marks) > 0
}

func (s *scene) expectToStop() {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
	defer cancel()
	if log, err := s.RunUntilExit(ctx, 1); !strings.Contains(log, "has been replaced") {
		s.t.Errorf("an old server ends with error %v, and says:\n%s", err, log)
	}
}

// editedCopy returns a copy of the folder whose cluster file has been changed.
func (s *scene) editedCopy(edit func(*clusterfile.Config)) string {
	dir := s.t.TempDir()
	for _, name := range []string{"authority", "operator"} {
		check(s.t, os.CopyFS(filepath.Join(dir, name), os.DirFS(filepath.Join(s.Dir, name))))
	}
	config, err := clusterfile.LoadAsWritten(filepath.Join(s.Dir, clusterfile.FileName))
	check(s.t, err)
	edit(config)
	check(s.t, config.Save(filepath.Join(dir, clusterfile.FileName)))
	return dir
}

func TestAPracticeNeitherSharesNorMarksThePlaceOfAClusterThatIsDown(t *testing.T) {
	t.Parallel()
	s := start(t, shipping(t))
	from := s.backUp()
	s.awaitShipped()
	s.Kill(s.Servers()...)
	for _, authority := range []string{"", s.AuthorityDir()} {
		for _, from := range []string{from, s.Config.Backups.Address} {
			refuses(t, s.prepare(provision.Restore{Backup: from, Generation: 2, Authority: authority}), "give --stopped")
		}
	}
	check(t, s.prepare(provision.Restore{Backup: s.Config.Backups.Address, Rehearsal: true}))
	if s.marked() {
		t.Error("the cluster has been marked")
	}
}

// silentDoor returns an address at which a connection is neither taken nor refused, since its queue is full.
func silentDoor(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { listener.Close() })
	raw, err := listener.(*net.TCPListener).SyscallConn()
	check(t, err)
	check(t, raw.Control(func(fd uintptr) { check(t, syscall.Listen(int(fd), 1)) }))
	for {
		conn, err := net.DialTimeout("tcp", listener.Addr().String(), time.Second)
		if err != nil {
			return listener.Addr().String()
		}
		t.Cleanup(func() { conn.Close() })
	}
}

// The operator reaches neither the real doors nor the real place.
func TestAPracticeThatIsCutOffFromTheRealClusterIsRefused(t *testing.T) {
	t.Parallel()
	s := start(t, shipping(t))
	r := provision.Restore{Backup: s.backUp()}
	r.Replaces = s.editedCopy(func(c *clusterfile.Config) {
		c.Backups.Address = filepath.Join(t.TempDir(), "unmounted")
		for i := range c.Servers {
			c.Servers[i].Door = fmt.Sprint("127.0.0.1:", i+1)
		}
		c.Servers[0].Door = silentDoor(t)
	})
	config, err := clusterfile.New(clusterfile.Layout{Shards: 2, Replicas: 1, Hosts: []clusterfile.Host{{Name: "127.0.0.1"}}, Port: clusterfile.DefaultPort})
	check(t, err)
	_, err = provision.InitFromBackup(t.Context(), t.TempDir(), config, r)
	refuses(t, err, "may only be cut off")
	r.Stopped = true
	_, err = provision.InitFromBackup(t.Context(), t.TempDir(), config, r)
	check(t, err)
}

// The practice's operator gives it the real place afterwards, as earlier releases let init do.
func TestAPracticeInThePlaceIsNotTakenForTheRealCluster(t *testing.T) {
	t.Parallel()
	s := start(t, shipping(t))
	place := s.Config.Backups.Address
	practice := start(t, localcluster.Options{Restore: provision.Restore{Backup: s.backUp(), Generation: 2}})
	practice.Kill(practice.Servers()...)
	practice.Config.Backups.Address = place
	check(t, errors.Join(practice.Publish(), practice.Restart(practice.Servers()...)))
	practised := practice.pay(0, 1)
	practice.awaitShipped()
	practice.Kill(practice.Servers()...)
	paid := s.pay(0, 1)
	s.awaitShipped()
	s.Kill(s.Servers()...)

	refuses(t, s.prepare(provision.Restore{Backup: place, Replaces: s.Dir}), "--cluster-id "+s.Config.ID)
	refuses(t, s.prepare(provision.Restore{Backup: place, Generation: 12, Stopped: true}), "--cluster-id")
	next := s.replace(provision.Restore{Backup: place, Cluster: s.Config.ID})
	next.expect(true, paid)
	next.expect(false, practised)
	if got := next.Config.FirstGeneration(); got != 3 {
		t.Errorf("it begins at generation %d", got)
	}
}

func TestThePlaceThatIsNamedIsMarkedThoughTheFolderNamesNone(t *testing.T) {
	t.Parallel()
	s := start(t, shipping(t))
	s.awaitShipped()
	s.Kill(s.Servers()...)
	copied := s.editedCopy(func(c *clusterfile.Config) { c.Backups = clusterfile.Backups{} })
	check(t, s.prepare(provision.Restore{Backup: s.Config.Backups.Address, Replaces: copied}))
	s.expectToStop()
}

func TestTheNewServersMarkAPlaceThatComesBack(t *testing.T) {
	t.Parallel()
	s, copied := start(t, shipping(t)), t.TempDir()
	m := s.dieWithAMirror()
	check(t, errors.Join(os.CopyFS(copied, os.DirFS(s.Dir)), os.Rename(m.From, m.From+".away")))
	next := s.replace(provision.Restore{Backup: m.To})
	check(t, os.Rename(m.From+".away", m.From))

	register, err := backup.OpenRegister(m.From, s.Config.ID)
	check(t, err)
	localtest.Eventually(t, func(ctx context.Context) error {
		if last, err := register.LastGeneration(ctx, s.Config.ID); last != next.Config.FirstGeneration() {
			return errors.Join(err, errors.New("the place has not heard of the takeover"))
		}
		return nil
	})
	s.expectToStop()
	refuses(t, s.prepare(provision.Restore{Backup: m.From, Replaces: copied}), "used already")
}

func TestWhatTheOldServersShipDuringARestoreIsKept(t *testing.T) {
	t.Parallel()
	s := start(t, shipping(t))
	s.awaitShipped()
	s.Kill(s.Servers()...)
	config, err := s.Config.Successor(clusterfile.Layout{})
	check(t, err)
	var paid []client.PaymentID
	var salvaged string
	r := provision.Restore{Backup: s.Config.Backups.Address, Replaces: s.Dir}
	next, err := provision.Recover(t.Context(), t.TempDir(), config, r, func(r *provision.Restore) error {
		_, salvaged = s.mustSalvage(r.Backup, s.Servers()...)
		r.SalvagedFrom = r.Backup
		r.Backup = salvaged
		if paid == nil { // their power is back for a moment
			check(t, s.Restart(s.Servers()...))
			paid = append(paid, s.pay(0, 1))
			s.awaitShipped()
			s.Kill(s.Servers()...)
		}
		return nil
	})
	check(t, err)
	start(t, localcluster.Options{Restore: provision.Restore{Backup: next.Config.Restore.From, Rehearsal: true}}).expect(true, paid...)
}

func TestATakeoverKeepsWhatOnlyTheFirstPlaceHas(t *testing.T) {
	t.Parallel()
	s := start(t, shipping(t))
	m := s.mirror()
	m.awaitApplied()
	m.stop()
	missed := s.pay(0, 1)
	s.awaitShipped()
	s.Kill(s.Servers()...)
	start(t, localcluster.Options{Restore: provision.Restore{Backup: m.To, Replaces: s.Dir}}).expect(true, missed)
}

func TestAnOldCopyOfTheFolderGivesNoGenerationTwiceThoughThePlaceIsLost(t *testing.T) {
	t.Parallel()
	s := start(t, shipping(t))
	from, copied, place := s.backUp(), t.TempDir(), s.Config.Backups.Address
	s.Kill(s.Servers()...)
	check(t, os.CopyFS(copied, os.DirFS(s.Dir)))
	lost := s.replace(provision.Restore{Backup: from})
	lost.Kill(lost.Servers()...)
	check(t, errors.Join(os.RemoveAll(place), os.Mkdir(place, 0o700)))
	if next := s.replace(provision.Restore{Backup: from, Replaces: copied}); next.Config.FirstGeneration() <= lost.Config.FirstGeneration() {
		t.Errorf("generation %d is given again", next.Config.FirstGeneration())
	}
}

func TestAPausedClusterReadsItsMarkBeforeItPays(t *testing.T) {
	t.Parallel()
	bucket, err := archivetest.Start(t.TempDir())
	check(t, err)
	defer bucket.Close()
	options := localcluster.Options{Binary: localtest.Binary(t), Shards: 1, Replicas: 1, Backups: clusterfile.Backups{Address: bucket.Address}}
	c, err := localcluster.Start(t.Context(), options) // whose server is meant to exit
	check(t, err)
	defer c.Close()
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 2, Owner: 1, Currency: "EUR", OpeningBalance: 100})
	s := &scene{t: t, Cluster: c, payer: localtest.Dial(t, c, "1.1", client.Config{})}
	s.awaitShipped()
	s.Freeze(1)
	check(t, s.prepare(provision.Restore{Backup: bucket.Address, Replaces: s.Dir, Stopped: true}))

	bucket.Set(archivetest.Faults{Delay: 500 * time.Millisecond})
	s.Thaw(1)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	terms := client.Transfer(1, 2, 1, "EUR")
	if p, _ := s.payer.Pay(ctx, s.payer.NewID(terms), terms); p.Committed() {
		t.Error("the replaced cluster confirmed a payment")
	}
}
