// Package recording records what clients sent to a cluster and what they got
// back, so that package check can judge the cluster from outside.
//
// A history is a folder with one file for each recording process. Histories
// are merged by copying their files into one folder.
//
// A request is on file before it can reach the wire, and an answer is stamped
// after it has arrived. Files are written through shared memory, so a process
// that is killed or frozen at any instruction leaves every request that it can
// have sent. The most it loses is an answer, which then counts as never given.
// The recording machine must not lose power.
//
// Times are the recording machine's wall clock, which must not be stepped
// during a run. Files from one machine therefore agree exactly. Between
// machines they agree within a bound that the reader states.
package recording

// A file is the magic, a flag byte, and then records:
//
//	kind    1 byte, written last; zero marks the end of the file
//	length  uvarint: of all that follows
//	time    8 bytes, little-endian nanoseconds since 1970
//	who     uvarint: the terminal; in an answer, how far back its request is
//	door    uvarint, only in a kindTimedAttempt: the server that it was sent to
//	body    a message of the public API; in the first record, the machine's name
const (
	magic     = "tollgate history 1\n"
	flagAt    = len(magic)
	extension = ".history"

	// flagIncomplete says that a request may have been sent and not recorded.
	flagIncomplete = 1
)

// A Kind says what a record is about.
type Kind byte

const (
	kindMachine Kind = iota + 1
	// KindAttempt is one sending of a request.
	KindAttempt
	kindAnswer
	kindNoAnswer
	// KindInvitation is an invitation pushed to a terminal.
	KindInvitation
	// KindOutcome is an outcome pushed to a terminal.
	KindOutcome
	// KindOpened is a run of accounts, and what they held before the first request.
	KindOpened
	// KindForced is an operator's attempt to end a lease by force.
	KindForced
	// KindFinal is a read that an operator made after every client had stopped.
	KindFinal
	// kindTimedAttempt is read as a KindAttempt that has a Door.
	kindTimedAttempt
)
