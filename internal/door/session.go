package door

import (
	"io"
	"time"

	"google.golang.org/grpc"

	"github.com/tollgate-clearing/tollgate/internal/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const (
	maxBatch = 1024
	// maxPenalty is the longest that a stream goes unread after a batch that was over its quota.
	maxPenalty = 100 * time.Millisecond
)

// A session is one Connect stream. Its only goroutine of its own is gRPC's handler, which reads.
type session struct {
	door   *Door
	conn   *conn
	stream grpc.ServerStream
	out    outbox
}

func (d *Door) serveSession(_ any, stream grpc.ServerStream) error {
	s := &session{door: d, conn: connOf(stream.Context()), stream: stream}
	s.out.init(s)
	batch := new(pb.ClientBatch)
	if err := s.receive(batch); err != nil {
		return ignoreEOF(err)
	}
	if batch.Hello == nil {
		return statusOf(domain.Refuse(domain.Malformed, "the first batch has no hello: begin every stream with one"))
	}

	s.out.post(func(m *mail) {
		m.welcome = &pb.Welcome{You: terminalOut(s.conn.caller().id), Server: uint32(d.Server), Servers: d.Addresses()}
		m.leave = d.Leaving()
	})
	d.join(s, batch.Hello.Listen)
	defer d.part(s)
	if d.Leaving() { // it may have begun to, just before the session joined
		s.out.post(func(m *mail) { m.leave = true })
	}

	var err error
	for ; err == nil; err = s.receive(batch) {
		s.take(batch)
		s.out.awaitRoom()
	}
	d.stopListening(s)
	s.out.close()
	return ignoreEOF(err)
}

func ignoreEOF(err error) error {
	if err == io.EOF {
		return nil
	}
	return err
}

func (s *session) receive(batch *pb.ClientBatch) error {
	batch.Reset() // an idle stream keeps nothing of the last one
	if err := receive(s.stream, batch); err != nil {
		return err
	}
	if p := s.door.checkRevoked(s.conn.caller()); p != nil {
		return statusOf(p)
	}
	if n := len(batch.Requests); n > maxBatch {
		return statusOf(domain.Refuse(domain.TooLarge, "%d requests in a batch: send at most %d at a time", n, maxBatch))
	}
	return nil
}

func (d *Door) checkRevoked(c *caller) *domain.Problem {
	if d.Backend.Revoked(c.id) {
		return domain.Refuse(domain.Revoked, "%s has been revoked for good: ask the operator to enrol a new terminal", c.id)
	}
	return nil
}

// take submits a batch's requests.
func (s *session) take(batch *pb.ClientBatch) {
	d, c, now := s.door, s.conn.caller(), s.door.now()
	if len(batch.Requests) == 0 {
		if batch.Hello == nil {
			s.out.post(func(*mail) {})
		}
		time.Sleep(min(c.chargePing(now), maxPenalty))
		return
	}

	s.out.expect(len(batch.Requests))
	wasted := 0
	for _, in := range batch.Requests {
		k, p := d.requestIn(c.id, bodyOf(in))
		if p == nil {
			p = (&request{door: d, caller: c, call: k, session: s, tag: in.Tag}).submit(now)
		}
		if p != nil {
			s.out.respond(response{in.Tag, 1, p})
			if p.Reason == domain.Quota || !passing(p) {
				wasted++
			}
		}
	}
	d.Backend.Flush()
	// Refusing costs the door too, so a flood is read no faster than its caller's rate.
	time.Sleep(min(time.Duration(wasted)*time.Second/time.Duration(c.limits.RequestsPerSecond), maxPenalty))
}
