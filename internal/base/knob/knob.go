// Package knob is an experiment. TAIL_PLAN lists variants, such as "grace=0,marks=8;grace=500", and each second of the wall clock has one.
package knob

import (
	"math/rand/v2"
	"os"
	"runtime/debug"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

type Knobs struct {
	Name                                                                                                     string
	Reads, Grace, Beat, LogBeat                                                                              time.Duration
	Marks                                                                                                    int
	Majority, Prompt, NoRest, Answer, Block, Direct, Sticky, Picky, LazyAcks, Patient, NoGC, NoLoadGC, Eager bool
}

var (
	Plan    []*Knobs
	current atomic.Pointer[Knobs]
	Packets [8]atomic.Int64
)

var slot, _ = strconv.ParseInt(os.Getenv("TAIL_SLOT"), 10, 64)

func init() {
	for name := range strings.SplitSeq(os.Getenv("TAIL_PLAN"), ";") {
		k := &Knobs{Name: name, Grace: 500 * time.Microsecond}
		for setting := range strings.SplitSeq(os.Getenv("TAIL_ALL")+","+name, ",") {
			key, value, _ := strings.Cut(setting, "=")
			n, _ := strconv.Atoi(value)
			if d := map[string]*time.Duration{"reads": &k.Reads, "grace": &k.Grace, "beat": &k.Beat, "log": &k.LogBeat}[key]; d != nil {
				*d = time.Duration(n) * time.Microsecond
			} else if b := map[string]*bool{"majority": &k.Majority, "prompt": &k.Prompt, "norest": &k.NoRest, "answer": &k.Answer,
				"lazyacks": &k.LazyAcks, "patient": &k.Patient, "nogc": &k.NoGC, "noloadgc": &k.NoLoadGC, "eager": &k.Eager, "block": &k.Block, "direct": &k.Direct, "sticky": &k.Sticky, "picky": &k.Picky}[key]; b != nil {
				*b = value != "0"
			} else if key == "marks" {
				k.Marks = n
			} else if key != "" {
				panic(key)
			}
		}
		Plan = append(Plan, k)
	}
	Tick()
	if len(Plan) > 1 {
		go holdCollections()
	}
}

func holdCollections() {
	held, usual := false, 0
	for {
		time.Sleep(time.Second + time.Millisecond - time.Duration(time.Now().Nanosecond()))
		Tick()
		hold := Now().NoGC && os.Args[1] == "server" || Now().NoLoadGC && os.Args[1] == "terminal"
		if hold && !held {
			usual = debug.SetGCPercent(-1)
		} else if held && !hold {
			debug.SetGCPercent(usual)
		}
		held = hold
	}
}

// At returns a second's variant. Each round of them is in another order.
func At(second int64) int {
	n := int64(len(Plan))
	second /= max(slot, 1)
	return rand.New(rand.NewPCG(uint64(second/n), 1)).Perm(int(n))[second%n]
}

func Tick()       { current.Store(Plan[At(time.Now().Unix())]) }
func Now() *Knobs { return current.Load() }

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

//go:nosplit
func blocking(trap, a, b, c, d uintptr) syscall.Errno {
	entersyscallblock()
	_, _, errno := syscall.RawSyscall6(trap, a, b, c, d, 0, 0)
	exitsyscall()
	return errno
}

func call(trap, a, b, c, d uintptr) error {
	var errno syscall.Errno
	if Now().Block {
		errno = blocking(trap, a, b, c, d)
	} else {
		_, _, errno = syscall.Syscall6(trap, a, b, c, d, 0, 0)
	}
	if errno != 0 {
		return errno
	}
	return nil
}

type File interface {
	SyncData() error
	Fd() uintptr
}

func Sync(f File) error {
	if !Now().Block {
		return f.SyncData()
	}
	return call(syscall.SYS_FDATASYNC, f.Fd(), 0, 0, 0)
}

// Direct writes whole blocks around the page cache, and syncs them in the same call.
type Direct struct {
	path   string
	fd     int
	buffer []byte
}

func (d *Direct) Write(path string, at int64, head, data []byte) (err error) {
	if d.buffer == nil {
		d.buffer, _ = syscall.Mmap(-1, 0, 64<<20, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	}
	if d.path != path {
		if d.path != "" {
			syscall.Close(d.fd)
		}
		d.path = path
		if d.fd, err = syscall.Open(path, syscall.O_WRONLY|syscall.O_DIRECT|syscall.O_DSYNC, 0); err != nil {
			return err
		}
	}
	b := append(append(d.buffer[:0], head...), data...)
	size := (len(b) + 4095) &^ 4095
	clear(d.buffer[len(b):size])
	return call(syscall.SYS_PWRITE64, uintptr(d.fd), uintptr(unsafe.Pointer(&b[0])), uintptr(size), uintptr(at))
}
