package attack

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const (
	// A door gives each stream a window of streamWindow, and takes frames of longestFrame.
	streamWindow = 128 << 10
	longestFrame = 16 << 10
	mostCalls    = 2048
)

// A rawGRPC caller writes its own HTTP/2, and heeds nothing that comes back.
type rawGRPC struct {
	*caller
	framer *http2.Framer
	next   uint32
}

// overGRPC keeps so many connections at each door, and opens another when use returns. Each offers its answers that window.
func (c *caller) overGRPC(connections int, window uint32, use func(*rawGRPC, <-chan struct{})) {
	talk := func(conn *tls.Conn) {
		closed := make(chan struct{})
		go func() {
			discard(conn)
			close(closed)
		}()
		g := &rawGRPC{caller: c, framer: http2.NewFramer(conn, nil), next: 1}
		if c.send(conn, []byte(http2.ClientPreface), 0) &&
			g.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: window}) == nil && g.framer.WriteWindowUpdate(0, 1<<30) == nil {
			use(g, closed)
		}
	}
	toEach(c.Doors, func(door string) {
		repeat(c.ctx, connections, func() int {
			c.dial(door, "h2", talk)
			return 0 // which pauses for a moment
		})
	})
}

// call begins a call with those bytes, and reports whether the connection took them.
func (g *rawGRPC) call(path string, data []byte, end bool) bool {
	var block bytes.Buffer
	headers := hpack.NewEncoder(&block)
	for _, h := range [][2]string{{":method", "POST"}, {":scheme", "https"}, {":authority", "tollgate"}, {":path", path}, {"content-type", "application/grpc"}} {
		_ = headers.WriteField(hpack.HeaderField{Name: h[0], Value: h[1], Sensitive: true}) // into memory
	}
	id := g.next
	g.next += 2
	g.sent.Add(1)
	err := g.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true})
	for len(data) > 0 && err == nil {
		n := min(len(data), longestFrame)
		err = g.framer.WriteData(id, end && n == len(data), data[:n])
		data = data[n:]
	}
	return err == nil
}

// fill makes a call on every stream of all the connections that the caller may have, and leaves them open.
func (c *caller) fill(window uint32, call func(*rawGRPC) bool) {
	c.overGRPC(c.mostStreams(), window, func(g *rawGRPC, closed <-chan struct{}) {
		for n := 0; n < mostCalls && call(g); n++ {
		}
		<-closed
	})
}

func prefixed(m proto.Message) []byte {
	body := must(proto.Marshal(m))
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...)
}

// unreadCalls asks for a large value in plain calls, and opens no window for the answers.
func unreadCalls(c *caller) {
	request := prefixed(&pb.GetRequest{Resource: c.largeValue()})
	c.fill(0, func(g *rawGRPC) bool { return g.call(pb.Clearing_Get_FullMethodName, request, true) })
}

// halfMessages begins the longest message on streams and in plain calls, and sends a window of each.
func halfMessages(c *caller) {
	part := make([]byte, streamWindow)
	binary.BigEndian.PutUint32(part[1:], maxFrame)
	c.fill(streamWindow, func(g *rawGRPC) bool {
		return g.call(pick([]string{pb.Clearing_Connect_FullMethodName, pb.Clearing_GetAccount_FullMethodName}), part, false)
	})
}

// dearCalls sends the plain calls that take longest to decode, so that they queue for that, over gRPC or as JSON.
func dearCalls(c *caller) {
	if c.number%2 == 0 {
		c.fill(streamWindow, func(g *rawGRPC) bool { return g.call(pb.Clearing_Pay_FullMethodName, dearMessage(), true) })
		return
	}
	repeat(c.ctx, c.mostStreams()*len(c.Doors), func() int {
		c.dial(pick(c.Doors), "http/1.1", func(conn *tls.Conn) {
			go discard(conn)
			for c.send(conn, dearJSON(), 1) {
			}
		})
		return 0
	})
}

var dearMessage = sync.OnceValue(func() []byte {
	return prefixed(&pb.PayRequest{Terms: &pb.Terms{Legs: slices.Repeat([]*pb.Leg{{}}, streamWindow/2-100)}})
})

var dearJSON = sync.OnceValue(func() []byte {
	body := `{"terms": {"legs": [{}` + strings.Repeat(",{}", maxFrame/3-100) + "]}}"
	return fmt.Appendf(nil, "POST /tollgate.v1.Clearing/Pay HTTP/1.1\r\nHost: tollgate\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
})

// healthWatches watches the server, and services with names as long as a window, no two alike.
func healthWatches(c *caller) {
	long := strings.Repeat("x", streamWindow-100)
	c.fill(streamWindow, func(g *rawGRPC) bool {
		name := pick([]string{"", c.invent(), c.invent() + long})
		return g.call(healthpb.Health_Watch_FullMethodName, prefixed(&healthpb.HealthCheckRequest{Service: name}), true)
	})
}

// abandon asks as JSON to wait for a payment, with many headers, begins another request, and hangs up.
func abandon(c *caller) {
	proposal := c.pay(c.invent(), c.waiting())
	c.converse(func(ask asker) { ask(proposal) })
	body := must(protojson.Marshal(status(proposal.GetPay().Id, true).GetStatus()))
	request := []byte("POST /tollgate.v1.Clearing/Status HTTP/1.1\r\nHost: tollgate\r\n")
	for i := range 1000 {
		request = fmt.Appendf(request, "%x:\r\n", i)
	}
	request = fmt.Appendf(request, "Content-Length: %d\r\n\r\n%s", len(body), body)
	repeat(c.ctx, c.sized(1, 8)*len(c.Doors), func() int {
		c.dial(pick(c.Doors), "http/1.1", func(conn *tls.Conn) {
			c.send(conn, request, 1)
			time.Sleep(20 * time.Millisecond)
			c.send(conn, []byte("P"), 0)
			time.Sleep(20 * time.Millisecond)
		})
		return 0
	})
}

// idleCalls makes plain calls that no leader's budget pays for.
func idleCalls(c *caller) {
	request := prefixed(&pb.NewIdRequest{Anchor: c.account()})
	c.overGRPC(1, streamWindow, func(g *rawGRPC, _ <-chan struct{}) {
		for g.call(pick([]string{pb.Clearing_NewId_FullMethodName, "/no/such"}), request, true) {
		}
	})
}

// controlFrames sends what gRPC deals with by itself.
func controlFrames(c *caller) {
	c.overGRPC(1, streamWindow, func(g *rawGRPC, _ <-chan struct{}) {
		for g.framer.WriteWindowUpdate(1, 1) == nil && g.framer.WriteRSTStream(1, http2.ErrCodeCancel) == nil && g.framer.WriteSettings() == nil {
			c.sent.Add(3)
		}
	})
}

// slowReader inspects a long queue on all the streams that it may have, and reads a little of the answers each second.
func slowReader(c *caller) {
	lock := &pb.Resource{Name: "inspected"}
	c.converse(func(ask asker) { c.claim(ask, c.sized(64, 1000), func() *pb.Resource { return lock }) })
	c.atEveryDoor(c.mostStreams(), &pb.Hello{}, func(conn *tls.Conn) {
		go func() {
			for err := error(nil); err == nil; time.Sleep(time.Second) {
				_, err = io.CopyN(io.Discard, conn, 32<<10)
			}
		}()
		c.pour(conn, func() *pb.Request {
			return &pb.Request{Body: &pb.Request_Inspect{Inspect: &pb.InspectRequest{Resource: lock}}}
		})
	})
}

// allMemory makes all the attacks on a door's memory at once. They share the connections that a caller may have.
func allMemory(c *caller) {
	attacks := []func(*caller){unread, halfFrames, unreadCalls, halfMessages, healthWatches, slowReader, abandon, idleCalls, controlFrames, dearCalls}
	sharing := *c
	sharing.sharedBy = len(attacks)
	var parts []func()
	for _, attack := range attacks {
		parts = append(parts, func() { attack(&sharing) })
	}
	if !c.gateway { // it has too few connections for them all, so its member's terminals take three each
		first := 3 * int(c.number) % len(parts)
		parts = slices.Concat(parts, parts)[first : first+3]
		sharing.sharedBy = 3
	}
	together(parts...)
}
