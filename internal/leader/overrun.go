package leader

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/domain"
)

// leastJump is the least step of the wall clock that is told from its ordinary running.
const leastJump = time.Second

// A wallWatch notices when the wall clock jumps ahead of the monotonic one.
type wallWatch struct {
	ahead    time.Duration // of the monotonic clock, when last looked at
	jumped   bool
	jumpedAt time.Duration
}

func (l *Leader) wallAhead() time.Duration { return time.Duration(l.Clock.Wall()) - l.Clock.Now() }

func (l *Leader) watchWall() {
	ahead := l.wallAhead()
	if ahead-l.wall.ahead >= leastJump {
		l.wall.jumped, l.wall.jumpedAt = true, l.Clock.Now()
	}
	l.wall.ahead = ahead
}

// overrun returns how long ago a deadline passed. It goes by the wall clock,
// since lease time leaves out the time without a leader. A deadline that a jump
// swept past counts from the jump.
func (l *Leader) overrun(deadline domain.WallTime) time.Duration {
	overrun := time.Duration(l.Clock.Wall() - deadline)
	if l.watchWall(); l.wall.jumped {
		return min(overrun, l.Clock.Now()-l.wall.jumpedAt)
	}
	return overrun
}
