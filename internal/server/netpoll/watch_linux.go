//go:build !portable

package netpoll

import (
	"cmp"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// turn is about how many bytes of each rank of connection are read before others have their turn.
var turn = [deferred]int{Prompt: 1 << 20, Trusted: 256 << 10, Untrusted: 16 << 10}

// bulkyTurn is more than a busy server sends during a slow pass. Otherwise: passes take 300 ms; its connection is read
// at under 1 MiB a second; it drops packets; each loss has every call sent again. See journal/beat.md.
const bulkyTurn = 8 << 20

// overdueTurn is about a gateway's first window of payments. Otherwise: a gateway sends all that it
// held back in an outage; passes take 300 ms; with one short turn in each, its last call lies unread for 3 s.
const overdueTurn = 128 << 10

// A watch is a connection that a poller reads.
type watch struct {
	Task
	conn     *Conn
	writable chan struct{}

	// These are the poller's. Events come only on a change, so a read that left
	// nothing is not repeated until the next, unless there is an end to be found.
	readable, ending bool
	backlog          backlog

	mu sync.RWMutex // shared by whoever uses the file
	fd int          // -1 once closed
}

// A socket that had fullSocket bytes, for stalled or more, may have held more back in its sender's kernel. That comes within refill of its being emptied.
const fullSocket, stalled, refill = 32 << 10, 100 * time.Millisecond, 100 * time.Millisecond

// A backlog is what a socket has held since it was last empty.
//
// Invariant (termination): bytes that a full socket kept out are as old as those that filled it. Otherwise:
// a gateway writes more than the socket takes; the door is behind; the rest passes for new, and is answered late.
type backlog struct {
	since time.Time
	bytes int
	// What comes before refilledBy may have been written at fullSince.
	fullSince, refilledBy time.Time
}

// begin takes the time after which bytes came to an empty socket, and returns when they may have been written.
func (b *backlog) begin(after time.Time) time.Time {
	b.since = after
	b.bytes = 0
	if after.Before(b.refilledBy) {
		return b.fullSince
	}
	return after
}

func (b *backlog) note(read int, emptied bool) {
	b.bytes += read
	if emptied && b.bytes >= fullSocket && time.Since(b.since) >= stalled {
		b.fullSince = b.since
		b.refilledBy = time.Now().Add(refill)
	}
}

// Watch has the poller call read whenever c may have something, until read
// reports that it has finished. read must go on until it meets an error, such
// as ErrWouldBlock, or else see that the task is woken. Nothing else may read c.
func (p *Poller) Watch(c *Conn, rank Rank, read func(*Task) (finished bool)) error {
	c.write.mu.Lock() // first, since a write may be waiting for Close
	defer c.write.mu.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	fd, err := takeFile(c.Conn.(*net.TCPConn))
	if err != nil {
		return err
	}
	w, finished := &watch{conn: c, fd: fd, backlog: backlog{since: time.Now()}, writable: make(chan struct{}, 1), readable: true}, false
	now := time.Now()
	w.Task = Task{poller: p, rank: rank, share: cmp.Or(c.Share, new(Share)), waiting: c.Waiting, unreadSince: now, readSince: now, run: func() {
		w.got = 0
		w.told = false
		finished = finished || read(&w.Task)
	}}
	c.watched = w
	c.read.poll = w.read
	c.write.poll = w.write
	if err := p.add(w); err != nil {
		unix.Close(fd)
		w.fd = -1
		return err
	}
	w.Wake() // TLS may have read ahead
	return nil
}

// takeFile takes a socket from Go's own poller, which would wake a thread for each packet.
func takeFile(tcp *net.TCPConn) (fd int, err error) {
	defer tcp.Close()
	raw, _ := tcp.SyscallConn()
	if closed := raw.Control(func(old uintptr) { fd, err = unix.FcntlInt(old, unix.F_DUPFD_CLOEXEC, 0) }); closed != nil {
		return 0, closed
	}
	return fd, os.NewSyscallError("dup", err)
}

func (p *Poller) add(w *watch) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.stopped {
		return net.ErrClosed
	}
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(w.fd)}
	if err := unix.EpollCtl(int(p.sets[w.rank].Fd), unix.EPOLL_CTL_ADD, w.fd, &event); err != nil {
		return os.NewSyscallError("epoll_ctl", err)
	}
	p.watches[int32(w.fd)] = w
	return nil
}

func (p *Poller) remove(w *watch) {
	p.mu.Lock()
	defer p.mu.Unlock()
	w.queue()
	if !p.stopped {
		_ = unix.EpollCtl(int(p.sets[w.rank].Fd), unix.EPOLL_CTL_DEL, w.fd, nil) // fails only if it is not in the set
		delete(p.watches, int32(w.fd))
	}
	p.notifier.Notify()
}

// note takes an event that came after the given time. The poller's lock is held.
func (w *watch) note(events uint32, after time.Time) {
	w.ending = w.ending || events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0
	if events != unix.EPOLLIN {
		w.wakeWriter()
	}
	if events != unix.EPOLLOUT {
		if !w.readable {
			w.unreadSince = w.backlog.begin(after)
		}
		w.readable = true
		w.queue()
	}
}

func (w *watch) wakeWriter() {
	select {
	case w.writable <- struct{}{}:
	default:
	}
}

func (w *watch) turn() int {
	if w.conn.Bulky {
		return bulkyTurn
	}
	if w.overdue {
		return overdueTurn
	}
	return turn[w.rank]
}

func (w *watch) read(attempt func(uintptr) bool) error {
	w.mu.RLock()
	defer w.mu.RUnlock()
	switch {
	case w.fd < 0:
		return net.ErrClosed
	case !w.readable:
		return ErrWouldBlock
	case w.got >= w.turn():
		w.Wake()
		return ErrWouldBlock
	case !attempt(uintptr(w.fd)):
		w.readable = false
		w.backlog.note(0, true)
		return ErrWouldBlock
	}
	last := &w.conn.read
	w.readable = last.n == len(last.buf) || w.ending
	w.got += last.n
	w.backlog.note(last.n, !w.readable)
	w.readSince = w.unreadSince
	return nil
}

func (w *watch) write(attempt func(uintptr) bool) error {
	for {
		w.mu.RLock()
		closed := w.fd < 0
		done := closed || attempt(uintptr(w.fd))
		w.mu.RUnlock()
		if closed {
			return net.ErrClosed
		} else if done {
			return nil
		}
		<-w.writable
	}
}

func (w *watch) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.fd < 0 {
		return net.ErrClosed
	}
	w.poller.remove(w)
	err := unix.Close(w.fd)
	w.fd = -1
	w.wakeWriter()
	return os.NewSyscallError("close", err)
}
