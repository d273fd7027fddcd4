package leader

import (
	"math"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/node/admission"
)

// NoteWentBack says that the place of the backups has entries which the shard lacks, and that this replica has since been confirmed as its leader.
func (l *Leader) NoteWentBack() { l.NoteLoss("its shipped log") }

// NoteLoss stops the shard, since something has proved that it lacks what it once confirmed.
func (l *Leader) NoteLoss(proof string) {
	l.noteForgotten(proof)
	if !l.forgotten() {
		return
	}
	// What is queued came before that was known. A second later, the queue holds back no call for its rate.
	l.queue.Take(l.Clock.Now()+time.Second, math.MaxInt32, func(a *ask, _ admission.Verdict) { l.leavers = append(l.leavers, leaver{ask: a}) })
	for _, a := range l.leavers {
		if a.reinvite == nil {
			l.turnAway(a.ask, l.refuseForgotten())
		}
	}
	l.leavers = nil
}
