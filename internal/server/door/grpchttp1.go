package door

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// A gRPC caller that offers http/1.1 beside h2 is given http/1.1, as curl is. One kind of
// library then speaks HTTP/2 all the same, and the other sends its call over HTTP/1.1. Both are served.

// http2Start is enough of HTTP/2's preface to tell it from any method of HTTP/1.1 that the door serves.
const http2Start = "PRI "

// serveByFirstBytes takes a connection whose handshake did not choose h2.
func (d *Door) serveByFirstBytes(c *conn, others int) {
	first := make([]byte, len(http2Start))
	c.SetReadDeadline(time.Now().Add(httpTimeout))
	if _, err := io.ReadFull(c, first); err != nil {
		c.drop()
		return
	}
	c.SetReadDeadline(time.Time{})
	if string(first) != http2Start {
		d.httpConns.Give(&jsonConn{conn: c, early: first})
		return
	}
	h := c.carryHTTP2(others)
	h.early = first
	d.grpcConns.Give(h)
}

// earlyBytes were read from a connection before its protocol was known.
type earlyBytes []byte

func (e *earlyBytes) readBefore(c *conn, b []byte) (int, error) {
	if len(*e) == 0 {
		return c.Read(b)
	}
	n := copy(b, *e)
	*e = (*e)[n:]
	return n, nil
}

func isGRPC(r *http.Request) bool {
	kind, _, _ := strings.Cut(r.Header.Get("Content-Type"), ";")
	return kind == "application/grpc" || kind == "application/grpc+proto"
}

// serveGRPCBody is serveJSON for a gRPC message.
func (d *Door) serveGRPCBody(ctx context.Context, from *conn, m method, w http.ResponseWriter, r *http.Request) (proto.Message, error) {
	message, err := readOnlyMessage(bodySource{r.Body})
	if err != nil {
		return nil, err
	}
	in := m.input.New().Interface()
	if p := visitOf(ctx).decodePlain(message, d.decoderInto(from.caller(), in)); p != nil {
		return nil, statusOf(p)
	}
	http.NewResponseController(w).SetReadDeadline(time.Time{})
	out, p := d.plain(ctx, from, m, in)
	if p != nil {
		return nil, statusOf(p)
	}
	return out, nil
}

// A bodySource is a messageSource that takes memory only for the bytes that have come.
type bodySource struct{ body io.Reader }

func (s bodySource) ReadMessageHeader(prefix []byte) error {
	_, err := io.ReadFull(s.body, prefix)
	return err
}

func (s bodySource) Read(n int) (mem.BufferSlice, error) {
	data, err := io.ReadAll(io.LimitReader(s.body, int64(n)))
	if err == nil && len(data) < n {
		err = io.ErrUnexpectedEOF
	}
	return mem.BufferSlice{mem.SliceBuffer(data)}, err
}

// writeGRPC ends a call with its status in the trailers, as HTTP/2 would.
func writeGRPC(w http.ResponseWriter, to *conn, out proto.Message, failure error) {
	var body []byte
	if failure == nil {
		body, failure = proto.MarshalOptions{}.MarshalAppend(make([]byte, prefixBytes), out)
	}
	http.NewResponseController(w).SetWriteDeadline(time.Now().Add(httpTimeout))
	w.Header().Set("Content-Type", "application/grpc")
	w.Header().Set("Trailer", "Grpc-Status, Grpc-Message, Grpc-Status-Details-Bin")
	w.WriteHeader(http.StatusOK)
	if failure == nil {
		to.hold(2 * len(body)) // and the message that it was made of
		defer to.hold(-2 * len(body))
		binary.BigEndian.PutUint32(body[1:], uint32(len(body)-prefixBytes))
		w.Write(body)
	}
	s := status.Convert(failure)
	w.Header().Set("Grpc-Status", strconv.Itoa(int(s.Code())))
	if details, err := proto.Marshal(s.Proto()); failure != nil && err == nil {
		w.Header().Set("Grpc-Message", url.PathEscape(s.Message()))
		w.Header().Set("Grpc-Status-Details-Bin", base64.RawStdEncoding.EncodeToString(details))
	}
}
