package monitor

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/accept"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// tlsHandshake begins every TLS connection, and no HTTP request.
const tlsHandshake = 0x16

// A request is a connection whose one request has been read, up to the end of its headers. The HTTP server reads
// that again and then finds the end, so it never waits for a caller. The connection keeps its place at the port until it closes.
type request struct {
	reread
	operator   identity.Identity // zero unless the request came over TLS
	enrolledIn domain.Generation
}

// A reread connection is read from elsewhere, because some of it has been read already.
type reread struct {
	net.Conn
	from io.Reader
}

func (c reread) Read(b []byte) (int, error) { return c.from.Read(b) }

// readRequest takes a request in plain HTTP or over TLS.
func readRequest(s *accept.Stranger, config *tls.Config) (*request, error) {
	defer s.Rest()
	in := bufio.NewReader(s)
	first, err := in.Peek(1)
	if err != nil {
		return nil, err
	}
	r := new(request)
	r.Conn = reread{s, in}
	if first[0] == tlsHandshake {
		secure := tls.Server(r.Conn, config)
		if err := secure.Handshake(); err != nil {
			return nil, err
		}
		r.Conn = secure
		r.operator, err = identity.Of(secure.ConnectionState())
		if err != nil {
			return nil, err
		}
		r.enrolledIn = identity.EnrolledIn(secure.ConnectionState())
	}
	head := new(bytes.Buffer)
	r.from = head
	parsed, err := http.ReadRequest(bufio.NewReader(io.TeeReader(r.Conn, head)))
	if err != nil {
		return nil, err
	}
	if parsed.ContentLength != 0 { // the HTTP server would linger over it, and keep the place
		return nil, errors.New("a request has a body")
	}
	return r, nil
}

type requestKey struct{}

func requestOf(r *http.Request) *request { return r.Context().Value(requestKey{}).(*request) }
