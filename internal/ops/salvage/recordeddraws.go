package salvage

import (
	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A listedDraw committed or was authorised, on a hold that has ended.
type listedDraw struct {
	call.RecordedDraw
	hold *call.RecordedAbort
	own  *call.RecordedAbort // nil, unless it is listed as aborted too
}

// needed reports whether it is to be made again. A raise that has ended is, only for the sake of its own draws.
func (d listedDraw) needed() bool { return d.own == nil || d.own.Reason == domain.OK || d.own.DrawnOn }

// keepHoldsOf returns the draws that are needed, each once, and keeps the holds of those alone.
func keepHoldsOf(draws []listedDraw) (again []call.RecordedDraw) {
	raiseOf := map[*call.RecordedAbort]listedDraw{} // by its own abort
	for _, d := range draws {
		d.hold.DrawnOn = false
		if d.own != nil {
			raiseOf[d.own] = d
		}
	}
	listed := map[domain.PaymentID]bool{}
	for _, d := range draws {
		for d.hold != nil && d.needed() && !listed[d.ID] {
			listed[d.ID] = true
			again = append(again, d.RecordedDraw)
			d.hold.DrawnOn = true
			d.hold.Draws++
			d = raiseOf[d.hold]
		}
	}
	return again
}
