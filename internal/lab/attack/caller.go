package attack

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/proto/frame"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const (
	maxFrame = 1 << 20
	maxBatch = 1024
	// fresh is 16 bytes that a flood replaces with others each time that it sends them.
	fresh = "<a fresh string>"
)

// A Target is a cluster under attack.
type Target struct {
	Doors, Peers, Monitors []string
	// Victim is an honest terminal that listens, and may debit VictimAccount.
	Victim        domain.TerminalID
	VictimAccount uint64
	// Time is for the ids that are made. If it is some minutes old, no leader has them in its cache, and each is looked for on the disk.
	Time domain.IDTime
	// Files is how many connections one member may keep open.
	Files int
}

// A Member has true certificates and means harm. Its terminals are numbered from 1, and its gateway comes last.
type Member struct {
	Target
	ID           domain.MemberID
	Certificates []*tls.Config
	// Accounts are its own, by shard: at least 16 on each.
	Accounts [][]uint64
}

// Run has each of the member's terminals and its gateway make an attack, until the context's
// deadline. It returns how much they sent, counted in requests or else in connections.
func (m *Member) Run(ctx context.Context, a Attack) int {
	var sent atomic.Int64
	var group sync.WaitGroup
	for i, config := range m.Certificates {
		c := &caller{Member: m, ctx: ctx, number: uint32(i + 1), gateway: i == len(m.Certificates)-1, tls: config, sent: &sent}
		group.Go(func() { a.run(c) })
	}
	group.Wait()
	return int(sent.Load())
}

// A caller is one of a member's terminals, or its gateway.
type caller struct {
	*Member
	ctx     context.Context
	number  uint32
	gateway bool
	tls     *tls.Config
	sent    *atomic.Int64
	// sharedBy is how many attacks it makes at once, if more than one.
	sharedBy int
}

// sized returns the first value, or for a gateway the second.
func (c *caller) sized(terminal, gateway int) int {
	if c.gateway {
		return gateway
	}
	return terminal
}

func (c *caller) terminal(number uint32) *pb.Terminal {
	return &pb.Terminal{Member: uint32(c.ID), Number: number}
}

// left returns the milliseconds until the attack ends, so that what it leaves open ends with it.
func (c *caller) left() uint32 {
	deadline, _ := c.ctx.Deadline()
	return uint32(max(time.Until(deadline).Milliseconds(), 200))
}

// Mark begins each payment key and each name that the member's terminals invent, and none of its gateway's.
func (m *Member) Mark() string { return fmt.Sprintf("t%04x", uint32(m.ID)) }

// Inventor returns the terminal that invented a key or a name, given what follows the Mark.
func (m *Member) Inventor(rest []byte) domain.TerminalID {
	return domain.Terminal(m.ID, uint32(must(strconv.ParseUint(string(rest[:3]), 16, 32))))
}

// invent returns 16 printable bytes that nobody has used. The first 8 say whose they are.
func (c *caller) invent() string {
	invented := fmt.Sprintf("%s%03x%08x", c.Mark(), c.number, rand.Uint32())
	if c.gateway {
		return "g" + invented[1:]
	}
	return invented
}

// dial hands a connection to use, and closes it when that returns or the attack ends. It reports whether there was one.
func (c *caller) dial(door, protocol string, use func(*tls.Conn)) bool {
	raw, err := new(net.Dialer).DialContext(c.ctx, "tcp", door)
	if err != nil {
		return false
	}
	defer raw.Close()
	defer context.AfterFunc(c.ctx, func() { raw.Close() })()
	_ = raw.(*net.TCPConn).SetLinger(0)             // so that nothing arrives after the attack
	_ = raw.(*net.TCPConn).SetWriteBuffer(64 << 10) // thousands of these share a machine with the servers
	config := c.tls.Clone()
	config.NextProtos = []string{protocol}
	conn := tls.Client(raw, config)
	if conn.Handshake() != nil {
		return false
	}
	use(conn)
	return true
}

// atEveryDoor keeps so many streams at each door until the attack ends, and opens another when use returns.
func (c *caller) atEveryDoor(streams int, hello *pb.Hello, use func(*tls.Conn)) {
	greet := func(conn *tls.Conn) {
		if c.send(conn, framed(&pb.ClientBatch{Hello: hello}), 1) {
			use(conn)
		}
	}
	toEach(c.Doors, func(door string) {
		repeat(c.ctx, streams, func() int {
			c.dial(door, frame.Protocol, greet)
			return 0 // which pauses for a moment
		})
	})
}

func toEach(addresses []string, do func(address string)) {
	var group sync.WaitGroup
	for _, address := range addresses {
		group.Go(func() { do(address) })
	}
	group.Wait()
}

// mostStreams returns as many streams at each door as a door allows, if this machine has the files.
func (c *caller) mostStreams() int {
	each := float64(c.Files) / float64(len(c.Doors)*(8*(len(c.Certificates)-1)+64))
	return max(1, int(min(each, 1)*float64(c.sized(8, 64)))/max(c.sharedBy, 1))
}

func framed(batch *pb.ClientBatch) []byte {
	return frame.Append(nil, frame.Batch, must(proto.Marshal(batch)))
}

func (c *caller) send(conn io.Writer, data []byte, count int) bool {
	_, err := conn.Write(data)
	if err == nil {
		c.sent.Add(int64(count))
	}
	return err == nil
}

func discard(conn io.Reader) { _, _ = io.Copy(io.Discard, conn) } // an attacker does not care

// flood sends requests at every door as fast as they are taken, and throws the answers away unread.
func (c *caller) flood(request func() *pb.Request) {
	c.atEveryDoor(1, &pb.Hello{}, func(conn *tls.Conn) {
		go discard(conn)
		c.pour(conn, request)
	})
}

// pour encodes a batch only once a second, and meanwhile changes nothing but what is fresh in it.
// A terminal's batches are short, since a door reads it more slowly for what exceeds its limit.
func (c *caller) pour(conn io.Writer, request func() *pb.Request) {
	for {
		data, count := encode(c.sized(128, maxBatch), request)
		places := c.mark(data)
		for began := time.Now(); time.Since(began) < time.Second; {
			for _, at := range places { // random, so that each is looked for on the disk
				binary.LittleEndian.PutUint64(data[at:], rand.Uint64()&0x3f3f3f3f3f3f3f3f+0x3030303030303030)
			}
			if !c.send(conn, data, count) {
				return
			}
		}
	}
}

// encode returns a frame of up to so many requests, and how many fitted.
func encode(most int, request func() *pb.Request) (data []byte, count int) {
	for ; count < most && len(data) < maxFrame-8<<10; count++ {
		r := request()
		r.Tag = uint64(count + 1)
		data = protowire.AppendBytes(protowire.AppendTag(data, 2, protowire.BytesType), must(proto.Marshal(r)))
	}
	return frame.Append(nil, frame.Batch, data), count
}

// mark puts the caller's name on the first half of all that is fresh, and returns where the second halves are.
func (c *caller) mark(data []byte) (places []int) {
	invented := c.invent()
	for at := 0; ; at += len(fresh) {
		i := bytes.Index(data[at:], []byte(fresh))
		if i < 0 {
			return places
		}
		at += i
		copy(data[at:], invented)
		places = append(places, at+len(fresh)/2)
	}
}

// An asker sends a batch and waits for its answers. One that never came is nil.
type asker func(requests ...*pb.Request) []*pb.Response

// converse is for the attacks that need answers. It returns when use does, or if no door can be reached in time.
func (c *caller) converse(use func(asker)) {
	talk := func(conn *tls.Conn) {
		in := frame.Reader{From: conn, Limit: frame.MaxSize}
		c.send(conn, framed(&pb.ClientBatch{Hello: &pb.Hello{}}), 1)
		use(func(requests ...*pb.Request) []*pb.Response { return c.ask(conn, &in, requests) })
	}
	for c.ctx.Err() == nil && !c.dial(c.Doors[rand.N(len(c.Doors))], frame.Protocol, talk) {
		time.Sleep(10 * time.Millisecond)
	}
}

func (c *caller) ask(conn *tls.Conn, in *frame.Reader, requests []*pb.Request) []*pb.Response {
	answers := make([]*pb.Response, len(requests))
	for i, r := range requests {
		r.Tag = uint64(i + 1)
	}
	c.send(conn, framed(&pb.ClientBatch{Requests: requests}), len(requests))
	for owed := len(requests); owed > 0; {
		var batch pb.ServerBatch
		kind, message, err := in.Next()
		if err != nil || kind != frame.Batch || proto.Unmarshal(message, &batch) != nil {
			<-c.ctx.Done() // it has been revoked, or the attack is over
			break
		}
		for _, answer := range batch.Responses {
			answers[answer.Tag-1] = answer
			owed--
		}
	}
	return answers
}

func together(parts ...func()) {
	var group sync.WaitGroup
	for _, part := range parts {
		group.Go(part)
	}
	group.Wait()
}
