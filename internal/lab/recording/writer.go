package recording

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// windowSize is how much of the file is mapped at once.
const windowSize = 1 << 20

// A Writer appends to one file of a history. All the terminals of a process
// can share one. It keeps no message that it is given.
//
// If it cannot record something, it marks the file as incomplete, so that no
// verdict is ever based on it, and Close says why.
type Writer struct {
	now func() time.Time

	mu     sync.Mutex
	file   *os.File
	window []byte // the mapped end of the file
	base   int64  // where the window starts
	end    int64  // where the next record goes
	closed bool
	err    error
}

// Create adds a file to the history in dir, which is made if need be. The name
// is for people, and need not be unique.
func Create(dir, name string) (*Writer, error) {
	machine, err := os.Hostname()
	if err != nil {
		return nil, fmt.Errorf("create history: %w", err)
	}
	return CreateOn(dir, name, machine, time.Now)
}

// CreateOn is Create with the machine and its clock given, for made-up histories.
func CreateOn(dir, name, machine string, now func() time.Time) (*Writer, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, fmt.Errorf("create history: %w", err)
	}
	file, err := os.CreateTemp(dir, name+"-*"+extension)
	if err != nil {
		return nil, fmt.Errorf("create history: %w", err)
	}
	if _, err := file.WriteString(magic + "\x00"); err != nil {
		return nil, errors.Join(fmt.Errorf("create history: %w", err), file.Close())
	}
	w := &Writer{now: now, file: file, end: int64(flagAt + 1)}
	w.append(kindMachine, 0, []byte(machine))
	return w, nil
}

// Sent records an attempt, and must return before the request can reach the
// wire. The result names the attempt to Answered.
func (w *Writer) Sent(caller *pb.Terminal, request *pb.Request) uint64 {
	return w.SentTo(0, caller, request)
}

// SentTo is Sent for an attempt that a door must answer in time. See Event.Door.
func (w *Writer) SentTo(door uint32, caller *pb.Terminal, request *pb.Request) uint64 {
	return w.recordAt(door, KindAttempt, uint64(TerminalOf(caller)), request)
}

// SentEncoded is SentTo for a request as it is on the wire.
func (w *Writer) SentEncoded(door uint32, caller Terminal, request []byte) uint64 {
	return w.appendAt(door, KindAttempt, uint64(caller), request)
}

// SentFinal is Sent for a read of the final state.
func (w *Writer) SentFinal(request *pb.Request) uint64 {
	return w.record(KindFinal, 0, request)
}

// Answered records what the server answered. A nil response says that the
// caller stopped waiting without one.
func (w *Writer) Answered(attempt uint64, response *pb.Response) {
	if response == nil {
		w.append(kindNoAnswer, attempt, nil)
		return
	}
	w.record(kindAnswer, attempt, response)
}

// Invited records an invitation that a terminal received.
func (w *Writer) Invited(terminal *pb.Terminal, invitation *pb.Invitation) {
	w.record(KindInvitation, uint64(TerminalOf(terminal)), invitation)
}

// Notified records an outcome that a terminal received without asking.
func (w *Writer) Notified(terminal *pb.Terminal, outcome *pb.Payment) {
	w.record(KindOutcome, uint64(TerminalOf(terminal)), outcome)
}

// Encoded is Invited or Notified, by kind, for a message as it is on the wire.
func (w *Writer) Encoded(kind Kind, terminal Terminal, message []byte) uint64 {
	return w.append(kind, uint64(terminal), message)
}

// AnsweredEncoded is Answered for a response as it is on the wire.
func (w *Writer) AnsweredEncoded(attempt uint64, response []byte) {
	w.append(kindAnswer, attempt, response)
}

// Opened records accounts that exist before any payment names them. The
// balances of other accounts cannot be checked.
func (w *Writer) Opened(runs ...*pb.AccountRun) {
	for _, run := range runs {
		w.record(KindOpened, 0, run)
	}
}

// Forced records that an operator is about to end a lease by force.
func (w *Writer) Forced(request *pb.EndLeaseRequest) {
	w.record(KindForced, 0, request)
}

// Close trims the file. Stop the clients first: an attempt after Close makes
// the history incomplete.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.closed {
		w.closed = true
		w.err = errors.Join(w.err, w.unmap(), w.file.Truncate(w.end), w.file.Close())
	}
	return w.err
}

var buffers = sync.Pool{New: func() any { return new([]byte) }}

func (w *Writer) record(kind Kind, who uint64, message proto.Message) uint64 {
	return w.recordAt(0, kind, who, message)
}

func (w *Writer) recordAt(door uint32, kind Kind, who uint64, message proto.Message) uint64 {
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	body, err := proto.MarshalOptions{}.MarshalAppend((*buffer)[:0], message)
	if err != nil {
		// What cannot be encoded cannot be sent either.
		return 0
	}
	*buffer = body
	return w.appendAt(door, kind, who, body)
}

func (w *Writer) append(kind Kind, who uint64, body []byte) uint64 {
	return w.appendAt(0, kind, who, body)
}

// appendAt writes one record and returns its offset, or zero if it could not. Only an attempt may have a door.
func (w *Writer) appendAt(door uint32, kind Kind, who uint64, body []byte) uint64 {
	if w == nil {
		return 0
	}
	now := w.now().UnixNano()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.closed && kind == KindAttempt {
		w.fail(errors.New("a request was sent after the history was closed"))
	}
	if w.closed || w.err != nil {
		return 0
	}
	if kind == kindAnswer || kind == kindNoAnswer {
		who = uint64(w.end) - who
	}
	var scratch [8 + binary.MaxVarintLen64 + binary.MaxVarintLen32]byte
	head := binary.AppendUvarint(binary.LittleEndian.AppendUint64(scratch[:0], uint64(now)), who)
	if door != 0 {
		kind = kindTimedAttempt
		head = binary.AppendUvarint(head, uint64(door))
	}
	if err := w.reserve(1 + binary.MaxVarintLen64 + len(head) + len(body)); err != nil {
		w.fail(err)
		return 0
	}
	offset, record := w.end, w.window[w.end-w.base:]
	n := 1 + binary.PutUvarint(record[1:], uint64(len(head)+len(body)))
	n += copy(record[n:], head)
	n += copy(record[n:], body)
	record[0] = byte(kind) // last, so that half a record is no record
	w.end += int64(n)
	return uint64(offset)
}

var zeros [windowSize]byte

// reserve moves the window on, unless it has room for size more bytes.
func (w *Writer) reserve(size int) error {
	need := w.end + int64(size)
	if w.window != nil && need <= w.base+int64(len(w.window)) {
		return nil
	}
	if err := w.unmap(); err != nil {
		return err
	}
	// Writing the zeros claims the disk now, when being full is still an error
	// and not a signal.
	filled := w.end
	for ; filled < need; filled += windowSize {
		if _, err := w.file.WriteAt(zeros[:], filled); err != nil {
			return err
		}
	}
	w.base = w.end - w.end%int64(os.Getpagesize())
	var err error
	w.window, err = syscall.Mmap(int(w.file.Fd()), w.base, int(filled-w.base), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	return err
}

func (w *Writer) unmap() error {
	window := w.window
	if window == nil {
		return nil
	}
	w.window = nil
	return syscall.Munmap(window)
}

// fail marks the file as incomplete. The flag's byte exists already, so this
// works on a full disk.
func (w *Writer) fail(cause error) {
	if w.err != nil {
		return
	}
	file, err := os.OpenFile(w.file.Name(), os.O_WRONLY, 0)
	if err == nil {
		_, err = file.WriteAt([]byte{flagIncomplete}, int64(flagAt))
		err = errors.Join(err, file.Close())
	}
	w.err = errors.Join(fmt.Errorf("record history in %s: %w", w.file.Name(), cause), err)
}
