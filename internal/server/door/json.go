package door

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/wire"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// httpTimeout is how long a caller has to send a request, and to read its answer.
const httpTimeout = 10 * time.Second

// headBytes is the most that net/http reads of a request's headers.
const headBytes = 12 << 10

// A jsonConn holds what has been read of its present request.
type jsonConn struct {
	*conn
	early earlyBytes

	mu   sync.Mutex
	read int // since the last answer
}

// requestBytes is the most memory that so much of a request takes. Five bytes make a header.
func requestBytes(read int) int { return 2*read + min(read, headBytes)*fieldBytes/8 }

func (j *jsonConn) Read(b []byte) (int, error) {
	n, err := j.early.readBefore(j.conn, b)
	j.mu.Lock()
	defer j.mu.Unlock()
	j.hold(requestBytes(j.read+n) - requestBytes(j.read))
	j.read += n
	return n, err
}

// answered charges for a request, and waits until the caller's debts are paid, since the next requests may have been read already.
func (j *jsonConn) answered() {
	j.mu.Lock()
	j.hold(-requestBytes(j.read))
	j.read = 0
	j.mu.Unlock()
	j.under.debt = j.caller().chargeRequests(1, j.under.door.now())
	j.under.repay()
}

type connKey struct{}

// newHTTP serves each plain call at its gRPC path, with JSON in place of protobuf.
func (d *Door) newHTTP() *http.Server {
	methods := map[string]method{}
	for _, service := range services {
		for m := range methodsOf(service) {
			if !m.IsStreamingClient() {
				methods[fmt.Sprintf("/%s/%s", service.FullName(), m.Name())] = m
			}
		}
	}
	return &http.Server{
		Handler:                      http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { d.serveHTTP(methods, w, r) }),
		DisableGeneralOptionsHandler: true,
		// net/http stops watching a connection once it has a byte of the next request, so requests end with ours.
		ConnContext: func(_ context.Context, c net.Conn) context.Context {
			return context.WithValue(c.(*jsonConn).alive, connKey{}, c)
		},
		ConnState: func(c net.Conn, state http.ConnState) {
			if state == http.StateIdle {
				c.(*jsonConn).answered()
			}
		},
		ReadHeaderTimeout: httpTimeout,
		IdleTimeout:       probeAfter,
		MaxHeaderBytes:    8 << 10,
		ErrorLog:          slog.NewLogLogger(d.Log.Handler(), slog.LevelDebug),
	}
}

// serveHTTP answers every request, whatever its path, so none escapes revocation and the limits.
func (d *Door) serveHTTP(methods map[string]method, w http.ResponseWriter, r *http.Request) {
	from := r.Context().Value(connKey{}).(*jsonConn).conn
	v := &visit{conn: from}
	// net/http reads what remains of a body before it answers.
	http.NewResponseController(w).SetReadDeadline(time.Now().Add(httpTimeout))
	ctx := context.WithValue(r.Context(), visitKey{}, v)
	m, known := methods[r.URL.Path]
	vacate, p := d.admit(from, false)
	if p == nil {
		defer vacate()
		p = checkHTTP(r, known)
	}
	var out proto.Message
	if isGRPC(r) {
		var err error
		if p != nil {
			err = statusOf(p)
		} else {
			out, err = d.serveGRPCBody(ctx, from, m, w, r)
		}
		d.settle(v, err != nil)
		writeGRPC(w, from, out, err)
		return
	}
	if p == nil {
		out, p = d.serveJSON(ctx, from, m, w, r)
	}
	d.settle(v, p != nil)
	writeJSON(w, from, out, p)
}

func checkHTTP(r *http.Request, knownPath bool) *domain.Problem {
	if !knownPath || r.Method != http.MethodPost {
		return domain.Refuse(domain.NotFound, "there is no such call: POST to a path like /tollgate.v1.Clearing/Pay. For a stream, health or reflection, offer only h2")
	}
	// A browser that holds a certificate would present it for any page's request.
	if r.Header.Get("Origin") != "" {
		return domain.Refuse(domain.NotPermitted, "web pages may not call the door: call it from a program, with no Origin header")
	}
	return nil
}

func (d *Door) serveJSON(ctx context.Context, from *conn, m method, w http.ResponseWriter, r *http.Request) (proto.Message, *domain.Problem) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxMessage))
	if _, large := errors.AsType[*http.MaxBytesError](err); large {
		return nil, domain.Refuse(domain.TooLarge, "the body is over 1 MiB: split the request")
	}
	in := m.input.New().Interface()
	p := visitOf(ctx).decodePlain(body, func(body []byte) (p *domain.Problem) {
		if began := d.now(); err == nil && len(body) > 0 {
			if err = readJSON(body, in); err == nil {
				p = m.rules.Check(body)
			}
			d.spendDecoding(from.caller(), len(body), 1, began)
		}
		if err != nil {
			return domain.Refuse(domain.Malformed, "the body is not a %s (%.200v): write it as protobuf's JSON", m.Input().Name(), err)
		}
		return p
	})
	if p != nil {
		return nil, p
	}
	http.NewResponseController(w).SetReadDeadline(time.Time{})
	return d.plain(ctx, from, m, in)
}

func readJSON(body []byte, in proto.Message) (err error) {
	if _, aboutPayment := in.(interface{ GetId() *pb.PaymentId }); aboutPayment {
		body, err = expandID(body)
		if err != nil {
			return err
		}
	}
	return protojson.Unmarshal(body, in)
}

var httpStatus = map[codes.Code]int{
	codes.Unavailable:        http.StatusServiceUnavailable,
	codes.ResourceExhausted:  http.StatusTooManyRequests,
	codes.InvalidArgument:    http.StatusBadRequest,
	codes.PermissionDenied:   http.StatusForbidden,
	codes.Unauthenticated:    http.StatusUnauthorized,
	codes.NotFound:           http.StatusNotFound,
	codes.AlreadyExists:      http.StatusConflict,
	codes.Aborted:            http.StatusConflict,
	codes.FailedPrecondition: http.StatusConflict,
}

func writeJSON(w http.ResponseWriter, to *conn, out proto.Message, p *domain.Problem) {
	code := http.StatusOK
	if p != nil {
		out = wire.ProblemOut(p)
		code = httpStatus[grpcCode(p)]
		if p.RetryAfter > 0 {
			w.Header().Set("Retry-After", strconv.Itoa(int((p.RetryAfter+time.Second-1)/time.Second)))
		}
	}
	body, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(out)
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	to.hold(2 * len(body)) // and the message that it was made of
	defer to.hold(-2 * len(body))
	http.NewResponseController(w).SetWriteDeadline(time.Now().Add(httpTimeout))
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(code)
	w.Write(append(body, '\n'))
}
