package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// The next release is played by version.Trial, under which some payments end differently and ids have another encoding.

// install restarts a server on a release.
func (s *server) install(release version.Release) {
	s.world.note("%v gets release %s", s, release.Name)
	s.release = release
	if s.host.process != nil {
		s.kill()
		s.start()
	}
}

// payAndUpgrade leaves postings of the first release, which has no index of references, and then moves the cluster to this one.
func (l *load) payAndUpgrade() {
	for range 40 {
		t := l.anyone()
		pay := l.transfer(t, l.account(l.rand.IntN(l.shards), 0), l.account(l.rand.IntN(l.shards), 1))
		pay.Terms.Remittance = domain.Purpose{Reference: l.orderNumber()}.Remittance()
		t.await(pay)
	}
	l.firstRelease = version.This
	for _, s := range l.hosts {
		s.install(version.This)
	}
	l.awaitRecovery()
	l.runFor(time.Second) // so that each leader hears of every server's release
	for shard := range domain.ShardID(l.shards) {
		l.arrange(&call.Upgrade{OnShard: call.OnShard{To: shard}, Version: version.This.Newest})
	}
}

// upgrade installs the next release everywhere, in any order, and tries to finish the upgrade before, during and after that.
func (n *nemesis) upgrade(*server) func() {
	for _, s := range n.hosts {
		if s.release == version.This {
			n.after(n.between(0, 500*time.Millisecond), func() { n.unlessStopped(func() { s.install(version.This.Next()) }) })
		}
	}
	finish := &call.Upgrade{OnShard: call.OnShard{To: domain.ShardID(n.rand.IntN(n.shards))}, Version: version.Trial}
	n.after(n.between(0, 3*time.Second), func() { n.terminal(domain.Terminal(0, 1)).insist(finish, 3, ignore) })
	return func() {}
}

func (n *nemesis) unlessStopped(do func()) {
	if !n.stopped {
		do()
	}
}

// downgrade brings the old release back, even if it is too late for that.
func (n *nemesis) downgrade(s *server) func() {
	if s.release == version.This {
		return nil
	}
	s.install(version.This)
	return func() {}
}

// outOfDate reports whether a server stopped because the cluster has left its release behind, and said so.
func (s *server) outOfDate(err error) bool {
	raised := slices.ContainsFunc(s.world.oracle.truths, func(t *truth) bool { return t.Version == version.Trial })
	return raised && s.release == version.This && strings.Contains(err.Error(), "install the release")
}
