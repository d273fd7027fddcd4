package load

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"
)

const recordExtension = ".times"

// A Record says when one planned operation happened, and how it ended. The plan
// supplies the rest, so a record takes about 16 bytes. What was sent and
// answered is in the history, which lies in the same folder.
type Record struct {
	Kind   Kind
	Result Result
	// Number is the operation's number in the plan, or for a Change the party.
	Number uint64
	// Times count from the end of the warm-up.
	Due, Sent, Done time.Duration
	// Leased is how long after Due a payment's lease may have lasted or been queued.
	Leased time.Duration
	// Acquiring is how long a payment took to get its lease.
	Acquiring time.Duration
}

// A Kind says what a record is about.
type Kind uint8

// The kinds of record.
const (
	Payment Kind = iota
	PoolLease
	StatusRead
	BalanceRead
	// Change says that at Due a party was told to behave (Succeeded), or not to (Failed).
	Change
	// Lied says that a party has just told the lie that is its Number.
	Lied
	// Usage gives, as its Number, the microseconds of CPU that the part used while it was timed.
	Usage
)

// A Result says how an operation ended.
type Result uint8

// The results.
const (
	// Succeeded is committed, granted or read.
	Succeeded Result = iota
	// Failed is aborted or refused.
	Failed
	// Unknown means that the terminal stopped waiting.
	Unknown
	// Unsent means that no proposal was made: the terminal was away or too far behind, or had no lease.
	Unsent
)

const (
	chunkBytes = 1 << 16
	// mostChunks may wait for the disk, which is over a minute of a part's records. Beyond that, Add waits too.
	mostChunks = 256
)

// A Recorder appends to one file of records. It is safe for concurrent use.
//
// A goroutine of its own writes the file, since connections' readers add records. Otherwise: the
// disk stalls; they read their next answers late; the history counts that against the doors.
type Recorder struct {
	chunks  chan []byte
	written chan error // once the file is closed

	mu     sync.Mutex
	buffer []byte
	closed bool
}

// NewRecorder adds a file of records to dir.
func NewRecorder(dir string) (*Recorder, error) {
	file, err := os.CreateTemp(dir, "part-*"+recordExtension)
	if err != nil {
		return nil, fmt.Errorf("create records: %w", err)
	}
	return recorderOf(file), nil
}

func recorderOf(file io.WriteCloser) *Recorder {
	w := &Recorder{chunks: make(chan []byte, mostChunks), written: make(chan error, 1)}
	go func() {
		defer close(w.written)
		var err error
		for chunk := range w.chunks {
			if err == nil {
				_, err = file.Write(chunk)
			}
		}
		w.written <- errors.Join(err, file.Close())
	}()
	return w
}

// Add appends a record.
func (w *Recorder) Add(r Record) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.buffer = append(w.buffer, byte(r.Kind)<<4|byte(r.Result))
	for _, n := range [...]int64{int64(r.Number), r.Due.Microseconds(),
		(r.Sent - r.Due).Microseconds(), (r.Done - r.Due).Microseconds(), r.Leased.Microseconds(), r.Acquiring.Microseconds()} {
		w.buffer = binary.AppendVarint(w.buffer, n)
	}
	if len(w.buffer) >= chunkBytes && !w.closed {
		w.chunks <- w.buffer
		w.buffer = make([]byte, 0, cap(w.buffer))
	}
}

// Close writes what has been added, and closes the file.
func (w *Recorder) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.closed {
		w.closed = true
		w.chunks <- w.buffer
		close(w.chunks)
	}
	return <-w.written
}

// RecordFiles lists the files of records in dir.
func RecordFiles(dir string) ([]string, error) {
	return filepath.Glob(filepath.Join(dir, "*"+recordExtension))
}

// ReadRecords calls visit for every record in dir. It ignores the half record
// that a killed process can leave at the end of its file.
func ReadRecords(dir string, visit func(Record)) error {
	paths, err := RecordFiles(dir)
	for _, path := range paths {
		err = errors.Join(err, readFile(path, visit))
	}
	return err
}

func readFile(path string, visit func(Record)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for in := bufio.NewReaderSize(file, 1<<16); ; {
		head, err := in.ReadByte()
		var n [6]int64
		for i := 0; i < len(n) && err == nil; i++ {
			n[i], err = binary.ReadVarint(in)
		}
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read %s: %w", path, err)
		}
		us := func(n int64) time.Duration { return time.Duration(n) * time.Microsecond }
		visit(Record{Kind(head >> 4), Result(head & 15), uint64(n[0]), us(n[1]), us(n[1] + n[2]), us(n[1] + n[3]), us(n[4]), us(n[5])})
	}
}
