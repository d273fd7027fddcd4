package recording

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
)

// A History is a folder's files, mapped for reading. It is safe for concurrent use.
type History struct {
	files []file
}

type file struct {
	path    string
	machine string
	data    []byte
}

// A Ref says where an event is on file. It stands in for the event where
// millions must be sorted.
type Ref struct {
	first  uint64 // the file's number, then the record's offset
	answer uint64 // the answer's offset, or zero
}

const offsetBits = 44

// Open maps the files under dir and its subfolders. Their writers must have
// closed them, or be dead or frozen.
func Open(dir string) (*History, error) {
	h := new(History)
	err := filepath.WalkDir(dir, func(path string, _ os.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != extension {
			return err
		}
		return h.add(path)
	})
	if err == nil && len(h.files) == 0 {
		err = fmt.Errorf("%s has no %s files", dir, extension)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open history: %w", err), h.Close())
	}
	return h, nil
}

func (h *History) add(path string) error {
	source, err := os.Open(path)
	if err != nil {
		return err
	}
	defer source.Close()
	info, err := source.Stat()
	if err != nil || info.Size() == 0 { // empty: its writer was killed at birth
		return err
	}
	data, err := syscall.Mmap(int(source.Fd()), 0, int(info.Size()), syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		return fmt.Errorf("map %s: %w", path, err)
	}
	h.files = append(h.files, file{path: path, data: data})
	f := &h.files[len(h.files)-1]
	switch {
	case len(data) <= flagAt || !bytes.HasPrefix(data, []byte(magic)):
		return fmt.Errorf("%s is not a history file of this version", path)
	case data[flagAt] != 0:
		return fmt.Errorf("%s is incomplete: its disk was full, or it was closed while clients still ran", path)
	}
	first, err := f.record(uint64(flagAt + 1))
	f.machine = string(first.body)
	return err
}

// Close unmaps the files. It ends the life of every event.
func (h *History) Close() error {
	var err error
	for _, f := range h.files {
		err = errors.Join(err, syscall.Munmap(f.data))
	}
	h.files = nil
	return err
}

// Files returns how many files there are.
func (h *History) Files() int { return len(h.files) }

// Machines returns how many machines, and so how many clocks, wrote the files.
func (h *History) Machines() int {
	names := map[string]bool{}
	for _, f := range h.files {
		names[f.machine] = true
	}
	delete(names, "")
	return len(names)
}

// Scan yields the events of one file as they ended, and then the attempts that
// never did. It decodes nothing, so one goroutine can feed many that call Read.
func (h *History) Scan(index int) iter.Seq2[Ref, error] {
	return func(yield func(Ref, error) bool) {
		f, base := &h.files[index], uint64(index)<<offsetBits
		open := map[uint64]struct{}{}
		for offset := uint64(flagAt + 1); ; {
			r, err := f.record(offset)
			if err != nil {
				yield(Ref{}, err)
				return
			}
			if r.kind == 0 {
				break
			}
			switch r.kind {
			case kindMachine:
			case KindAttempt, KindFinal:
				open[offset] = struct{}{}
			case kindAnswer, kindNoAnswer:
				request := offset - r.who
				if request == 0 { // the answer to what could not be encoded
					break
				}
				delete(open, request)
				if !yield(Ref{base | request, offset}, nil) {
					return
				}
			default:
				if !yield(Ref{first: base | offset}, nil) {
					return
				}
			}
			offset = r.next
		}
		for _, offset := range slices.Sorted(maps.Keys(open)) {
			if !yield(Ref{first: base | offset}, nil) {
				return
			}
		}
	}
}

// Read decodes an event, which must not be changed. The common messages in it are good only until Forget.
func (r *Reader) Read(ref Ref) (Event, error) {
	f, offset := r.history.find(ref)
	first, err := f.record(offset)
	if err != nil {
		return Event{}, err
	}
	e := Event{Kind: first.kind, Terminal: Terminal(first.who), Door: first.door, Start: first.time, End: first.time}
	switch first.kind {
	case KindAttempt, KindFinal:
		err = decodeCommon(r, (*Reader).request, first.body, &e.Request)
		if err == nil {
			err = r.readAnswer(f, ref.answer, &e)
		}
	case KindInvitation:
		err = decodeCommon(r, (*Reader).invitation, first.body, &e.Invitation)
	case KindOutcome:
		err = decodeCommon(r, (*Reader).payment, first.body, &e.Outcome)
	case KindOpened:
		err = decode(first.body, &e.Opened)
	case KindForced:
		err = decode(first.body, &e.Forced)
	default:
		err = fmt.Errorf("unknown kind %d", first.kind)
	}
	if err != nil {
		return Event{}, fmt.Errorf("read %s at byte %d: %w", f.path, offset, err)
	}
	return e, nil
}

// Fetch starts an event on its way to the processor's cache. Several that are fetched together wait for memory only once.
func (r *Reader) Fetch(ref Ref) {
	const line = 64
	f, offset := r.history.find(ref)
	last := uint64(len(f.data) - 1)
	r.fetched += f.data[min(offset, last)] + f.data[min(offset+line, last)] + f.data[ref.answer] + f.data[min(ref.answer+line, last)]
}

func (h *History) find(ref Ref) (f *file, offset uint64) {
	return &h.files[ref.first>>offsetBits], ref.first & (1<<offsetBits - 1)
}

func (r *Reader) readAnswer(f *file, offset uint64, e *Event) error {
	if offset == 0 {
		e.End = Never
		return nil
	}
	answer, err := f.record(offset)
	e.End = answer.time
	if err != nil || answer.kind == kindNoAnswer {
		return err
	}
	return decodeCommon(r, (*Reader).response, answer.body, &e.Response)
}

type record struct {
	kind Kind // zero at the end of the file
	time Time
	who  uint64
	door uint32
	body []byte
	next uint64
}

func (f *file) record(offset uint64) (record, error) {
	if offset >= uint64(len(f.data)) || f.data[offset] == 0 {
		return record{}, nil
	}
	rest := f.data[offset+1:]
	length, n := binary.Uvarint(rest)
	if n > 0 && length > 8 && length <= uint64(len(rest)-n) {
		rest = rest[n:][:length]
		if who, m := binary.Uvarint(rest[8:]); m > 0 {
			r := record{
				kind: Kind(f.data[offset]),
				time: Time(binary.LittleEndian.Uint64(rest)),
				who:  who,
				body: rest[8+m:],
				next: offset + 1 + uint64(n) + length,
			}
			if r.kind != kindTimedAttempt {
				return r, nil
			}
			if door, k := binary.Uvarint(r.body); k > 0 {
				r.kind = KindAttempt
				r.door = uint32(door)
				r.body = r.body[k:]
				return r, nil
			}
		}
	}
	return record{}, fmt.Errorf("%s is cut short or damaged at byte %d", f.path, offset)
}
