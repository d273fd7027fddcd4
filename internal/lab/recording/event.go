package recording

import (
	"fmt"
	"math"
	"time"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A Terminal is a terminal's name in a form that can be compared. Zero is none,
// or an operator whose number does not matter.
type Terminal uint64

// TerminalOf converts the API's form.
func TerminalOf(t *pb.Terminal) Terminal {
	return Terminal(t.GetMember())<<32 | Terminal(t.GetNumber())
}

// Member returns the terminal's member, which is 0 for an operator.
func (t Terminal) Member() uint32 { return uint32(t >> 32) }

// Proto returns the API's form.
func (t Terminal) Proto() *pb.Terminal { return &pb.Terminal{Member: t.Member(), Number: uint32(t)} }

func (t Terminal) String() string { return fmt.Sprintf("%d.%d", t.Member(), uint32(t)) }

// A Time is in nanoseconds since 1970.
type Time int64

// Never is later than every other time.
const Never Time = math.MaxInt64

// Add returns t+d. Never stays Never.
func (t Time) Add(d time.Duration) Time {
	if t == Never {
		return Never
	}
	return t + Time(d)
}

// Sub returns t-u.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

func (t Time) String() string {
	if t == Never {
		return "never"
	}
	return time.Unix(0, int64(t)).UTC().Format("15:04:05.000000")
}

// An Event is an attempt together with its answer, or any other one record.
type Event struct {
	Kind     Kind
	Terminal Terminal // who sent or received it
	// Door is the server that an attempt was sent to, or 0 if that owed it no answer in time.
	Door uint32

	// Start is when the request was about to be sent, and End when its answer had
	// arrived or its caller stopped waiting. End is Never if the process ended
	// first. For the kinds that have no answer, they are the same.
	Start, End Time

	Request    *pb.Request         // KindAttempt and KindFinal
	Response   *pb.Response        // the same; nil if there was no answer
	Invitation *pb.Invitation      // KindInvitation
	Outcome    *pb.Payment         // KindOutcome
	Opened     *pb.AccountRun      // KindOpened
	Forced     *pb.EndLeaseRequest // KindForced
}
