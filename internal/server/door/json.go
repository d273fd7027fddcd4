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

type connKey struct{}

// newHTTP serves each plain call at its gRPC path, with JSON in place of protobuf.
func (d *Door) newHTTP() *http.Server {
	mux := http.NewServeMux()
	for _, service := range services {
		for m := range methodsOf(service) {
			if !m.IsStreamingClient() {
				mux.HandleFunc(fmt.Sprintf("POST /%s/%s", service.FullName(), m.Name()), func(w http.ResponseWriter, r *http.Request) {
					out, p := d.serveJSON(m, w, r)
					writeJSON(w, out, p)
				})
			}
		}
	}
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		writeJSON(w, nil, domain.Refuse(domain.NotFound, "there is no such call: POST to a path like /tollgate.v1.Clearing/Pay"))
	})
	return &http.Server{
		Handler:           d.unlessRevoked(mux),
		ConnContext:       func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, connKey{}, c) },
		ReadHeaderTimeout: httpTimeout,
		IdleTimeout:       probeAfter,
		MaxHeaderBytes:    8 << 10,
		ErrorLog:          slog.NewLogLogger(d.Log.Handler(), slog.LevelDebug),
	}
}

func callerOf(r *http.Request) *caller { return r.Context().Value(connKey{}).(*conn).caller() }

func (d *Door) unlessRevoked(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if p := d.checkRevoked(callerOf(r)); p != nil {
			writeJSON(w, nil, p)
			return
		}
		next.ServeHTTP(w, r)
	}
}

func (d *Door) serveJSON(m method, w http.ResponseWriter, r *http.Request) (proto.Message, *domain.Problem) {
	// A browser that holds a certificate would present it for any page's request.
	if r.Header.Get("Origin") != "" {
		return nil, domain.Refuse(domain.NotPermitted, "web pages may not call the door: call it from a program, with no Origin header")
	}
	control := http.NewResponseController(w)
	control.SetReadDeadline(time.Now().Add(httpTimeout))
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxMessage))
	if _, large := errors.AsType[*http.MaxBytesError](err); large {
		return nil, domain.Refuse(domain.TooLarge, "the body is over 1 MiB: split the request")
	}
	c, in := callerOf(r), m.input.New().Interface()
	if began := d.now(); err == nil && len(body) > 0 {
		err = readJSON(body, in)
		c.chargeDecoding(len(body), 1, began, d.now())
	}
	if err != nil {
		return nil, domain.Refuse(domain.Malformed, "the body is not a %s (%.200v): write it as protobuf's JSON", m.Input().Name(), err)
	}
	control.SetReadDeadline(time.Time{})
	return d.plain(r.Context(), r.Context().Value(connKey{}).(*conn), m, in)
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

func writeJSON(w http.ResponseWriter, out proto.Message, p *domain.Problem) {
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
	http.NewResponseController(w).SetWriteDeadline(time.Now().Add(httpTimeout))
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(code)
	w.Write(append(body, '\n'))
}
