package witness

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

func TestAWitnessThatMissedAnUnbornShardsNewStartFollowsIt(t *testing.T) {
	m := provenMachine(t)
	unborn := false
	m.Unborn = func(domain.ShardID) bool { return unborn }
	m.Version = func() version.Number { return version.Second }
	next := vote(3, at(2, 10))
	next.Life++
	m.refuses(1, next)
	m.shows(peer.Proven, at(2, 10))

	unborn = true
	m.ask(1, next)
	m.shows(peer.Blank, at(0, 0))
	m.grants(1, m.withNonce(next))
}

func TestAWitnessThatWasDownUntilTheBirthFollowsTheNewStart(t *testing.T) {
	for _, sawItBorn := range []bool{false, true} {
		m := newMachine(t)
		m.Unborn = func(domain.ShardID) bool { return true }
		m.Version = func() version.Number { return version.Third }
		m.grants(1, m.withNonce(mark(at(2, 9), at(0, 0))))
		m.restart()
		if sawItBorn {
			m.grants(1, mark(at(2, 10), at(2, 9)))
			m.restart()
		}
		next := vote(3, at(2, 10))
		next.Life++
		m.ask(1, next)
		if sawItBorn {
			m.shows(peer.Proven, at(2, 10))
		} else {
			m.grants(1, m.withNonce(next))
		}
	}
}
