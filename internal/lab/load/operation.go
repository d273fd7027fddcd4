package load

import (
	"github.com/tollgate-clearing/tollgate/internal/lab/loadclient"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
)

// An operation is one scheduled payment, read or use of a pool, while it is under way.
type operation struct {
	Record
	host *Host
	// These are the terminal's at the time that the operation was due.
	line *loadclient.Line
	lie  workload.Lie

	proposal loadclient.Request // of a payment, as it was planned
}

// end stops the operation's clock.
func (op *operation) end(result Result) {
	op.Result = result
	op.Done = op.host.now()
}

// finish records the operation. Liars' payments are recorded to be counted, and the rest of what they do is not.
func (op *operation) finish() {
	if op.Kind == Payment || op.lie == workload.Honest && op.line != nil {
		op.host.records.Add(op.Record)
	}
	op.host.open.Add(-1)
}

// spawn does an operation that takes several steps on a goroutine, and then finishes it.
func (op *operation) spawn(steps func()) {
	op.host.spawn(func() {
		steps()
		op.finish()
	})
}

func resultOf(a loadclient.Answer) Result {
	switch {
	case a == nil:
		return Unknown
	case a.Problem() != nil:
		return Failed
	}
	return Succeeded
}
