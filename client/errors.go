package client

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

var (
	// ErrRefused means that a call certainly had no effect.
	ErrRefused = errors.New("refused")
	// ErrUnknown means that a call may have had effect, or may yet.
	ErrUnknown = errors.New("outcome unknown")
	// ErrClosed means that the client or connection was closed.
	ErrClosed = errors.New("the client is closed")
)

// A Code says why a call had no result or a payment aborted. Codes are stable.
// A Code is an error, so that errors.Is(err, client.StaleToken) works.
type Code int32

// The codes are explained in docs/api.md.
const (
	Unavailable = Code(pb.Code_CODE_UNAVAILABLE)
	Overloaded  = Code(pb.Code_CODE_OVERLOADED)
	Quota       = Code(pb.Code_CODE_QUOTA)
	DiskFull    = Code(pb.Code_CODE_DISK_FULL)
	// VoterBehind passes too, but the client does not ask again by itself: a till would rather hear at once.
	VoterBehind = Code(pb.Code_CODE_VOTER_BEHIND)

	Malformed     = Code(pb.Code_CODE_MALFORMED)
	Unbalanced    = Code(pb.Code_CODE_UNBALANCED)
	BadAmount     = Code(pb.Code_CODE_BAD_AMOUNT)
	TooLarge      = Code(pb.Code_CODE_TOO_LARGE)
	NotPermitted  = Code(pb.Code_CODE_NOT_PERMITTED)
	Revoked       = Code(pb.Code_CODE_REVOKED)
	IDReused      = Code(pb.Code_CODE_ID_REUSED)
	NotFound      = Code(pb.Code_CODE_NOT_FOUND)
	WrongDigest   = Code(pb.Code_CODE_WRONG_DIGEST)
	AccountExists = Code(pb.Code_CODE_ACCOUNT_EXISTS)

	UnknownAccount    = Code(pb.Code_CODE_UNKNOWN_ACCOUNT)
	WrongCurrency     = Code(pb.Code_CODE_WRONG_CURRENCY)
	InsufficientFunds = Code(pb.Code_CODE_INSUFFICIENT_FUNDS)
	Declined          = Code(pb.Code_CODE_DECLINED)
	TimedOut          = Code(pb.Code_CODE_TIMED_OUT)
	Cancelled         = Code(pb.Code_CODE_CANCELLED)
	Recalled          = Code(pb.Code_CODE_RECALLED)

	StaleToken      = Code(pb.Code_CODE_STALE_TOKEN)
	NotHolder       = Code(pb.Code_CODE_NOT_HOLDER)
	Busy            = Code(pb.Code_CODE_BUSY)
	QueueFull       = Code(pb.Code_CODE_QUEUE_FULL)
	NotWaiting      = Code(pb.Code_CODE_NOT_WAITING)
	VersionConflict = Code(pb.Code_CODE_VERSION_CONFLICT)
	StaleSerial     = Code(pb.Code_CODE_STALE_SERIAL)

	Expired = Code(pb.Code_CODE_EXPIRED)
	Lost    = Code(pb.Code_CODE_LOST)
	IDAhead = Code(pb.Code_CODE_ID_AHEAD)

	AccountFrozen = Code(pb.Code_CODE_ACCOUNT_FROZEN)
	AccountClosed = Code(pb.Code_CODE_ACCOUNT_CLOSED)
	Confined      = Code(pb.Code_CODE_CONFINED)
	Suspended     = Code(pb.Code_CODE_SUSPENDED)

	NotRefundable      = Code(pb.Code_CODE_NOT_REFUNDABLE)
	ExcessRefund       = Code(pb.Code_CODE_EXCESS_REFUND)
	OverLimit          = Code(pb.Code_CODE_OVER_LIMIT)
	RequirementUnmet   = Code(pb.Code_CODE_REQUIREMENT_UNMET)
	NotHeld            = Code(pb.Code_CODE_NOT_HELD)
	Drawn              = Code(pb.Code_CODE_DRAWN)
	DuplicateReference = Code(pb.Code_CODE_DUPLICATE_REFERENCE)
)

// String returns the code's name, such as "stale_token".
func (c Code) String() string {
	return strings.ToLower(strings.TrimPrefix(pb.Code(c).String(), "CODE_"))
}

func (c Code) Error() string { return c.String() }

func (c Code) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

func (c *Code) UnmarshalText(text []byte) error {
	n, ok := pb.Code_value["CODE_"+strings.ToUpper(string(text))]
	if !ok {
		return fmt.Errorf("%q is not a code", text)
	}
	*c = Code(n)
	return nil
}

// An Error says why a call had no result. It matches its Code, one of ErrRefused
// and ErrUnknown, and the context's error if that ended the call.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
	// Unknown is set if any of the call's attempts may have had effect.
	Unknown bool `json:"unknown"`
	// RetryAfter, unless zero, is the server's hint: asking it again sooner is pointless.
	RetryAfter time.Duration `json:"retry_after_ns,omitzero"`

	fromShard bool
	cause     error
}

func (e *Error) Error() string {
	text := fmt.Sprintf("%v (%s): %s", e.fate(), e.Code.String(), e.Message)
	if e.RetryAfter > 0 {
		text += fmt.Sprintf(" (retry after %v)", e.RetryAfter)
	}
	if e.cause != nil {
		text += ": " + e.cause.Error()
	}
	return text
}

// Is never takes a fate or a code from the cause. Otherwise: one payment is
// refused, an errgroup cancels the others with that error, and they seem refused too.
func (e *Error) Is(target error) bool {
	if code, ok := target.(Code); ok {
		return code == e.Code
	}
	if target == ErrRefused || target == ErrUnknown {
		return target == e.fate()
	}
	return errors.Is(e.cause, target)
}

func (e *Error) fate() error {
	if e.Unknown {
		return ErrUnknown
	}
	return ErrRefused
}

func refusal(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// afterEffect returns err for a call that has had effect already, and so must
// not be reported as refused.
func afterEffect(err error) error {
	e := *asError(err)
	e.Unknown = true
	return &e
}

// asError is for this package's own errors, which are all of one type.
func asError(err error) *Error { return err.(*Error) }

func problemError(p *pb.Problem) *Error {
	return &Error{
		Code:       Code(p.Code),
		Message:    p.Message,
		Unknown:    p.Fate != pb.Fate_FATE_REFUSED,
		RetryAfter: time.Duration(p.RetryAfterMs) * time.Millisecond,
		fromShard:  p.FromShard,
	}
}

// problem is the reverse of problemError. It returns nil for nil.
func (e *Error) problem() *pb.Problem {
	if e == nil {
		return nil
	}
	p := &pb.Problem{Fate: pb.Fate_FATE_REFUSED, Code: pb.Code(e.Code), Message: e.Message, RetryAfterMs: millis(e.RetryAfter), FromShard: e.fromShard}
	if e.Unknown {
		p.Fate = pb.Fate_FATE_UNKNOWN
	}
	return p
}

// statusError explains the failure of a plain call, or of a whole stream.
func statusError(server string, err error) *Error {
	if e, ok := err.(*Error); ok {
		return e
	}
	s := status.Convert(err)
	for _, detail := range s.Details() {
		if p, ok := detail.(*pb.Problem); ok {
			return problemError(p)
		}
	}
	// gRPC keeps only the text of a failed handshake.
	switch text := s.Message(); {
	case strings.Contains(text, "x509: certificate has expired or is not yet valid"):
		return refusal(NotPermitted, "the certificate of %s is not valid by this machine's date: correct the date, or have the certificate renewed (%s)", server, text)
	case strings.Contains(text, "x509:"), strings.Contains(text, "remote error: tls:"):
		return refusal(NotPermitted, "%s and this client do not trust each other: use credentials that this cluster's authority issued (%s)", server, text)
	case s.Code() == codes.PermissionDenied, s.Code() == codes.Unauthenticated:
		return refusal(NotPermitted, "%s", text)
	default:
		return &Error{Code: Unavailable, Unknown: true, Message: server + ": " + text}
	}
}
