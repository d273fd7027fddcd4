package identity

import (
	"errors"
	"strings"
)

// A Reason says why someone was not let in. There are few, so they can label a metric.
type Reason string

// The reasons. Only OutsideRole, and Revoked for a terminal or an operator, are said of someone who has proved who they are.
const (
	NoCertificate Reason = "no_certificate"
	Foreign       Reason = "foreign"
	Expired       Reason = "expired"
	Retired       Reason = "retired"
	Revoked       Reason = "revoked"
	WrongKey      Reason = "wrong_key"
	WrongPort     Reason = "wrong_port"
	ForgedTicket  Reason = "forged_ticket"
	OutsideRole   Reason = "outside_role"
)

// Reasons lists them all.
var Reasons = []Reason{NoCertificate, Foreign, Expired, Retired, Revoked, WrongKey, WrongPort, ForgedTicket, OutsideRole}

// A Refusal is a failed authentication.
type Refusal struct {
	Reason Reason
	Err    error
}

func (r *Refusal) Error() string { return r.Err.Error() }
func (r *Refusal) Unwrap() error { return r.Err }

// ReasonOf returns why a handshake failed, or nothing if it was not for the caller's credentials.
func ReasonOf(err error) Reason {
	if refusal, ok := errors.AsType[*Refusal](err); ok {
		return refusal.Reason
	}
	// crypto/tls makes these two checks itself, and its errors have no types.
	switch text := err.Error(); {
	case strings.HasPrefix(text, "tls: client didn't provide a certificate"):
		return NoCertificate
	case strings.HasPrefix(text, "tls: invalid signature by the client certificate"):
		return WrongKey
	}
	return ""
}
