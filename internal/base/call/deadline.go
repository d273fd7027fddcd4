package call

import "time"

// AnswerWithin is every request's deadline, counted from when it came to its door's socket. All that the
// request waits for there, and every call that it causes, ends by then. The rest of the promised 2 s is for ticks and the way back.
const AnswerWithin = 1700 * time.Millisecond

const (
	// LeastTry is what any step is given, however near the deadline is.
	LeastTry = 200 * time.Millisecond
	// wayBack is kept for the reply to a call that was held, and for its second copy if that is lost.
	wayBack = 500 * time.Millisecond
)

// TimeLeft returns how long a request that has waited at its door may still take.
func TimeLeft(waited time.Duration) time.Duration { return max(AnswerWithin-waited, LeastTry) }

// HoldFor returns for how long such a request may be held, in the hope of a better answer.
func HoldFor(waited time.Duration) time.Duration { return max(AnswerWithin-wayBack-waited, LeastTry/2) }
