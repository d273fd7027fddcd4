package client

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/clientcore"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A call is a request and its caller. Until it has been sent on done, the client's lock guards it.
type call struct {
	clientcore.Call
	encoded []byte      // the request, without its tag
	request *pb.Request // nil if it was written straight to bytes, until someone asks
	// plain, if set, makes each attempt instead, beside the stream.
	plain func(*Conn) (any, *Error)
	raw   bool      // the caller wants the attempt
	id    PaymentID // of the payment that it follows
	index int       // among the calls that share done

	conn    *Conn    // of the latest attempt
	attempt *Attempt // the latest, if anyone wants it
	payment Payment  // in the latest response
	// digest is that payment's. firstDigest is from the answer to the request itself, and not to a later question about its id.
	digest, firstDigest []byte
	result              any // of plain
	err                 *Error
	done                chan []*call // it has room for every call that shares it
}

// newCall returns a call whose caller wants the response as a message.
func newCall(request *pb.Request) (*call, error) {
	c := &call{raw: true, done: make(chan []*call, 1)}
	return c, c.setMessage(request)
}

// setMessage encodes a request by itself, so that a bad one fails its own caller, and not the stream that others share.
func (c *call) setMessage(request *pb.Request) error {
	if request == nil {
		return refusal(Malformed, "the request is nil")
	}
	encoded, err := proto.Marshal(&pb.Request{Body: request.Body})
	if err != nil {
		return refusal(Malformed, "the request cannot be sent: %v", err)
	}
	c.request = request
	c.Kind = clientcore.KindOf(request)
	return c.setEncoded(encoded)
}

// setWritten takes the request that a writer holds, and leaves it the room that follows.
func (c *call) setWritten(w *writer) error {
	encoded := slices.Clip(w.Data)
	w.Data = w.Data[len(encoded):]
	return c.setEncoded(encoded)
}

func (c *call) setEncoded(encoded []byte) error {
	if len(encoded) > maxRequestBytes {
		return refusal(TooLarge, "the request has %d bytes: send at most %d", len(encoded), maxRequestBytes)
	}
	c.encoded = encoded
	c.Data = c
	return nil
}

func (c *call) original() *pb.Request {
	if c.request == nil {
		c.request = new(pb.Request)
		_ = proto.Unmarshal(c.encoded, c.request) // a writer wrote it
	}
	return c.request
}

// take notes a response that is no problem.
func (c *call) take(r *reply) {
	c.payment, c.digest = r.payment, r.digest
	if !c.Pending {
		c.firstDigest = r.digest
	}
}

// message returns what the next attempt sends. The request is nil if it is the original.
func (c *call) message() (*pb.Request, []byte) {
	var request *pb.Request
	switch {
	case c.Pending:
		request = statusRequest(&pb.StatusRequest{Id: c.payment.ID.Proto(), Wait: true})
	case c.Numbered:
		request = withSerial(c.request, c.Serial)
	default:
		return nil, c.encoded
	}
	encoded, _ := proto.Marshal(request) // its text has been encoded or decoded before
	return request, encoded
}

// Do sends a raw request until it has a result, is refused for a lasting
// reason, or the context ends. If the request has a place for a serial and leaves it
// empty, each attempt is given one.
func (c *Client) Do(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	a, err := c.call(ctx, request)
	if err != nil {
		return nil, err
	}
	return a.Response, nil
}

// call is Do, but returns the attempt that succeeded.
func (c *Client) call(ctx context.Context, request *pb.Request) (*Attempt, error) {
	call, err := newCall(request)
	if err != nil {
		return nil, err
	}
	if err := c.run(ctx, call); err != nil {
		return nil, err
	}
	return call.attempt, nil
}

// Conn returns the stream in use, for sending a raw request just once.
func (c *Client) Conn(ctx context.Context) (*Conn, error) {
	conn, err := c.runPlain(ctx, func(conn *Conn) (any, *Error) { return conn, nil })
	if err != nil {
		asError(err).Unknown = false // nothing was sent
		return nil, err
	}
	return conn.(*Conn), nil
}

// runPlain repeats an attempt that is not made on the stream, by the same rules. It is outside the window.
func (c *Client) runPlain(ctx context.Context, attempt func(*Conn) (any, *Error)) (any, error) {
	call := &call{plain: attempt, done: make(chan []*call, 1)}
	call.Finishing, call.Data = true, call
	if err := c.run(ctx, call); err != nil {
		return nil, err
	}
	return call.result, nil
}

func (c *Client) run(ctx context.Context, call *call) error {
	if cause := c.ended(ctx); cause != nil {
		return neverSent(cause)
	}
	c.step(func(now clientcore.Time) { c.core.Start(now, &call.Call) })
	return c.await(ctx, call)
}

func (c *Client) await(ctx context.Context, call *call) error {
	select {
	case <-call.done:
	case <-ctx.Done():
		c.step(func(now clientcore.Time) { c.core.Cancel(now, &call.Call) })
		<-call.done
	}
	return c.errorOf(ctx, call)
}

func neverSent(cause error) *Error {
	return &Error{Code: Unavailable, Message: "not sent", cause: cause}
}

// errorOf is for a call that has ended.
func (c *Client) errorOf(ctx context.Context, call *call) error {
	if call.err == nil {
		return nil
	}
	if cause := c.ended(ctx); cause != nil {
		call.err.cause = cause
	}
	return call.err
}

// explain returns the error of a call that has ended without a result. The caller holds c.mu.
func (c *Client) explain(call *call) *Error {
	e := problemError(call.Problem)
	e.Unknown = call.Unknown
	switch {
	case call.Problem == clientcore.Unanswered:
		e.Message += " from " + call.conn.state.Address
		e.cause = call.conn.err
	case call.Problem == clientcore.NoServer && c.failure != nil:
		e.Message += " (" + c.failure.Message + ")"
	}
	return e
}
