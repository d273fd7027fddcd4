package door

import (
	"context"
	"encoding/binary"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"
)

const (
	// http2Bytes is what gRPC keeps for a connection. A caller's first freeConnections are not counted,
	// so that a member may have any number of terminals.
	http2Bytes      = 64 << 10
	freeConnections = 2
	// Those may also have freeCalls open besides their stream, such as a watch of health and a wait for the feed.
	freeCalls = 2
	// pieceBytes is what gRPC keeps with each frame of a message.
	pieceBytes = 64
	// gRPC reads nothing of a frame that is longer than maxFrame, and ends the connection.
	maxFrame = 16 << 10
	// prefixBytes come before each gRPC message.
	prefixBytes = 5

	// Each call and each message earns a caller framesEarned frames that do no work, such as pings and window
	// updates. So does each bytesPerFrame of a message. Any more are charged as refusals are.
	framesEarned  = 4
	bytesPerFrame = 4 << 10
	firstSpare    = 16
	mostSpare     = framesEarned * maxOpenCalls

	// A write of less than fullWrite shows that gRPC had no more to do.
	fullWrite = 16 << 10
)

// An http2Conn lies between TLS and gRPC, and follows the frames that pass. gRPC takes a message long before
// a handler sees it, keeps an answer long after the handler has returned, and answers much by itself, and
// tells of none of that.
type http2Conn struct {
	*conn

	// These are the reader's.
	early      earlyBytes
	in         scanner
	newest     uint32 // the stream of the last headers
	configured bool   // the first settings have come

	out scanner // the writer's

	mu      sync.Mutex              // taken after the caller's
	streams map[uint32]*http2Stream // those that the caller has not seen end
	spare   int                     // frames
	unsent  int                     // the sum of the streams'
	// abandoned is what streams had not sent when they were reset. gRPC keeps it while its writer is behind.
	abandoned int
	// When a message last began or went on arriving; when one last began or went on leaving; when the present write began, or zero.
	heard, moved, writing time.Duration
}

// An http2Stream is what one call holds. Its connection's lock guards it.
type http2Stream struct {
	conn *http2Conn
	// It holds its bytes and its place until the caller has seen it end, and its handler has returned.
	open, served bool
	vacate       func() // its place among its caller's open calls, or nil

	fixed     int     // bytes, for the call and its headers
	pieces    []piece // that have come, and are not yet done with
	received  int     // their cost
	unsent    int
	held      int           // as the connection was last told
	left      chan struct{} // is signalled when nothing is unsent
	receiving time.Duration // since when its handler has waited for a message, or zero
	expected  bool          // that message is due, even if none of it has come
}

// A piece is one frame of messages.
type piece struct{ data, cost uint16 }

func newHTTP2(c *conn) *http2Conn {
	return &http2Conn{conn: c, in: scanner{skip: len(http2.ClientPreface)}, streams: map[uint32]*http2Stream{}, spare: firstSpare}
}

// Read stops at each frame, so a debt is paid before the next, and newest is right when gRPC calls begin.
func (h *http2Conn) Read(b []byte) (int, error) {
	h.under.repay()
	n, err := h.early.readBefore(h.conn, b[:min(len(b), h.in.wanted())])
	h.in.scan(b[:n], h.arrives)
	return n, err
}

func (h *http2Conn) arrives(f header) {
	d, c := h.under.door, h.caller()
	now := d.now()
	cost := 0
	if f.kind == http2.FrameSettings && h.configured && f.length <= maxFrame {
		cost = f.length // since each setting may be applied to every stream
	}
	h.configured = true

	h.mu.Lock()
	s := h.streams[f.stream]
	switch {
	case f.kind == http2.FrameHeaders:
		h.newest = f.stream
	case f.kind == http2.FrameData && s != nil && f.data > 0:
		h.heard = now
		p := piece{uint16(f.data), uint16(f.length + pieceBytes)} // which holds up to maxFrame
		s.pieces = append(s.pieces, p)
		s.received += int(p.cost)
		s.recount()
	case f.kind == http2.FrameRSTStream && s != nil:
		if h.writing != 0 {
			h.abandoned += s.unsent
			h.hold(s.unsent)
		}
		defer h.end(f.stream)()
	}
	if paid := f.data >= bytesPerFrame; !paid && h.spare > 0 {
		h.spare--
	} else if !paid {
		cost++
	}
	h.mu.Unlock()

	if cost == 0 {
		return
	}
	d.chargeCredit(c, cost, now)
	if s == nil || f.data == 0 { // a burst of short messages is honest, and earns its frames only later
		cost *= refusalCost
	}
	h.under.debt = c.chargeRequests(cost, now)
}

// Write counts bytes as gone before they are, so a caller that has seen a call end finds its place free.
func (h *http2Conn) Write(b []byte) (int, error) {
	var afterwards []func()
	h.mu.Lock()
	h.writing = h.under.door.now()
	h.out.scan(b, func(f header) {
		s := h.streams[f.stream]
		switch {
		case s == nil:
		case f.kind == http2.FrameData:
			h.moved = h.writing
			s.addUnsent(-min(f.data, s.unsent))
		case f.kind == http2.FrameRSTStream, f.kind == http2.FrameHeaders && f.flags.Has(http2.FlagHeadersEndStream):
			afterwards = append(afterwards, h.end(f.stream))
		}
	})
	h.mu.Unlock()
	for _, do := range afterwards {
		do()
	}

	n, err := h.conn.Write(b)

	h.mu.Lock()
	defer h.mu.Unlock()
	h.writing = 0
	if len(b) < fullWrite {
		h.hold(-h.abandoned)
		h.abandoned = 0
	}
	return n, err
}

// endAll is for a connection that has closed.
func (h *http2Conn) endAll() {
	var afterwards []func()
	h.mu.Lock()
	for id := range h.streams {
		afterwards = append(afterwards, h.end(id))
	}
	h.mu.Unlock()
	for _, do := range afterwards {
		do()
	}
}

// end is called with the lock held, and its result without.
func (h *http2Conn) end(id uint32) (afterwards func()) {
	s := h.streams[id]
	delete(h.streams, id)
	s.open = false
	s.addUnsent(-s.unsent)
	return s.vacateIfOver()
}

func (h *http2Conn) earn(bytes int) {
	h.spare = min(h.spare+framesEarned+bytes/bytesPerFrame, mostSpare)
}

// waiting returns since when the door has waited in vain for the caller to send, and to read. Zero means that it has not.
func (h *http2Conn) waiting() (toSend, toRead time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, s := range h.streams {
		if since := max(s.receiving, h.heard); s.receiving != 0 && (s.expected || s.received > 0) && (toSend == 0 || since < toSend) {
			toSend = since
		}
	}
	if h.unsent > 0 && (h.writing == 0 || h.moved < h.writing) {
		return toSend, h.moved
	}
	return toSend, h.writing
}

type streamKey struct{}

// beginStream is called by gRPC's reader, when it has read a call's headers. Every call is a request, whatever becomes of it.
func (d *Door) beginStream(ctx context.Context, info *tap.Info) (context.Context, error) {
	h, now := connOf(ctx).http2.Load(), d.now()
	text, fields := measure(info.Header)
	text += len(info.FullMethodName)
	// HPACK lets a few bytes stand for many headers.
	h.under.debt = h.caller().chargeRequests(1+(text+fields*16)/(4*bytesPerRequest), now)

	s := &http2Stream{conn: h, fixed: callBytes + text + fields*fieldBytes, left: make(chan struct{}, 1)}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.earn(0)
	if !h.under.closed.Load() {
		s.open = true
		h.streams[h.newest] = s
		s.recount()
	}
	return context.WithValue(ctx, streamKey{}, s), nil
}

func measure(headers metadata.MD) (text, fields int) {
	for name, values := range headers {
		for _, value := range values {
			text += len(name) + len(value)
			fields++
		}
	}
	return text, fields
}

func streamOf(ctx context.Context) *http2Stream { return ctx.Value(streamKey{}).(*http2Stream) }

func (s *http2Stream) recount() {
	bytes := 0
	if s.open || s.served {
		bytes = s.fixed + s.received + s.unsent
	}
	s.conn.hold(bytes - s.held)
	s.held = bytes
}

func (s *http2Stream) addUnsent(bytes int) {
	s.unsent += bytes
	s.conn.unsent += bytes
	s.recount()
	if s.unsent == 0 {
		select {
		case s.left <- struct{}{}:
		default:
		}
	}
}

// vacateIfOver is called with the lock held, and its result without.
func (s *http2Stream) vacateIfOver() func() {
	vacate := s.vacate
	if s.open || s.served || vacate == nil {
		return func() {}
	}
	s.vacate = nil
	return vacate
}

// serve gives the stream its handler and its place, until the returned function is called.
func (s *http2Stream) serve(vacate func()) (done func()) {
	h := s.conn
	h.mu.Lock()
	defer h.mu.Unlock()
	s.served = true
	s.vacate = vacate
	s.recount()
	return func() {
		h.mu.Lock()
		s.served = false
		s.recount()
		afterwards := s.vacateIfOver()
		h.mu.Unlock()
		afterwards()
	}
}

// beginReceiving is for a handler that waits for a message. A plain call's is expected, and a stream may be idle.
func (s *http2Stream) beginReceiving(expected bool) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.receiving = s.conn.under.door.now()
	s.expected = expected
}

func (s *http2Stream) endReceiving() {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.receiving = 0
	s.conn.under.partial.whole.Store(true)
}

// release is for a message that nothing is kept of.
func (s *http2Stream) release(message int) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.conn.earn(message)
	rest := prefixBytes + message
	for len(s.pieces) > 0 && int(s.pieces[0].data) <= rest {
		rest -= int(s.pieces[0].data)
		s.received -= int(s.pieces[0].cost)
		s.pieces = s.pieces[1:]
	}
	if len(s.pieces) > 0 {
		s.pieces[0].data -= uint16(rest)
	} else {
		s.pieces = nil
	}
	s.recount()
}

// queue is for a message that gRPC is about to be given.
func (s *http2Stream) queue(message int) {
	h := s.conn
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.unsent == 0 {
		h.moved = h.under.door.now()
	}
	h.earn(message)
	if s.open {
		s.addUnsent(prefixBytes + message)
	}
}

// catchUp waits until what was queued has left.
func (s *http2Stream) catchUp(ctx context.Context) error {
	for {
		s.conn.mu.Lock()
		unsent := s.unsent
		s.conn.mu.Unlock()
		if unsent == 0 {
			return nil
		}
		select {
		case <-s.left:
		case <-ctx.Done():
			return status.FromContextError(ctx.Err()).Err()
		}
	}
}

// A header is what begins an HTTP/2 frame.
type header struct {
	kind   http2.FrameType
	flags  http2.Flags
	stream uint32
	length int
	data   int // how much of that belongs to messages
}

const headerBytes = 9

// A scanner finds the frames in one direction's bytes, however they are cut.
type scanner struct {
	header [headerBytes + 1]byte // and the length of any padding
	got    int
	skip   int // bytes until the next header
}

func (s *scanner) parse() header {
	b := s.header[:]
	return header{length: int(binary.BigEndian.Uint32(b) >> 8), kind: http2.FrameType(b[3]), flags: http2.Flags(b[4]),
		stream: binary.BigEndian.Uint32(b[5:]) &^ (1 << 31)}
}

// wanted returns how many bytes remain of the present header or payload.
func (s *scanner) wanted() int {
	if s.skip > 0 {
		return s.skip
	}
	return max(headerBytes-s.got, 1)
}

func (s *scanner) scan(b []byte, found func(header)) {
	for len(b) > 0 {
		n := min(len(b), s.wanted())
		if s.skip > 0 {
			s.skip -= n
		} else {
			s.got += copy(s.header[s.got:], b[:n])
			s.finishHeader(found)
		}
		b = b[n:]
	}
}

func (s *scanner) finishHeader(found func(header)) {
	if s.got < headerBytes {
		return
	}
	f := s.parse()
	s.skip = f.length
	if f.kind == http2.FrameData && f.length > 0 && f.flags.Has(http2.FlagDataPadded) {
		if s.got == headerBytes {
			s.skip = 0
			return
		}
		s.skip--
		f.data = max(s.skip-int(s.header[headerBytes]), 0)
	} else if f.kind == http2.FrameData {
		f.data = f.length
	}
	s.got = 0
	found(f)
}
