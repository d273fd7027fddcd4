// Package wiretest has sample messages, in protobuf's text format.
package wiretest

import (
	"strings"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// Parse fills m from text, and returns it.
func Parse[M proto.Message](m M, text string) M {
	if err := prototext.Unmarshal([]byte(text), m); err != nil {
		panic(err)
	}
	return m
}

// Parts of requests. The full terms set every field but the one that makes an authorisation.
const (
	GoodID        = `id {anchor: 1 time: 1 key: "0123456789abcdef"}`
	UnfencedTerms = `legs {account: 1 amount: -5 currency: "EUR" signer {member: 2 number: 1}} legs {account: 2 amount: 5 currency: "EUR"}
		voters {member: 3 number: 4} vote_timeout_ms: 70 memo: "m" vote_later: true reference: "r"`
	Transfer  = `legs {account: 1 amount: -2 currency: "EUR"} legs {account: 2 amount: 2 currency: "EUR"}`
	FullTerms = UnfencedTerms + ` fences {resource {owner: 1 name: "a"} token: 9 holder {member: 1 number: 1}}
		refunds {proposer {member: 5 number: 6} anchor: 2 time: 3 key: "fedcba9876543210"}`
)

// BadRequests are refused with Code, and a message that contains Says.
var BadRequests = []struct {
	Request string
	Code    pb.Code
	Says    string
}{
	{``, pb.Code_CODE_MALFORMED, "no body"},
	{`pay {}`, pb.Code_CODE_MALFORMED, "no payment id"},
	{`pay {id {anchor: 1 time: 1 key: "short"}}`, pb.Code_CODE_MALFORMED, "a key of 5 bytes"},
	{`pay {` + GoodID + `}`, pb.Code_CODE_MALFORMED, "at least 2 legs"},
	{`pay {` + GoodID + ` terms {` + strings.Repeat(`legs {} `, 17) + `}}`, pb.Code_CODE_TOO_LARGE, "17 legs"},
	{`pay {` + GoodID + ` terms {legs {account: 1 amount: -1 currency: "EURO"} legs {}}}`, pb.Code_CODE_MALFORMED, "currency"},
	{`vote {` + GoodID + ` digest: "abc"}`, pb.Code_CODE_MALFORMED, "a digest of 3 bytes"},
	{`vote {` + GoodID + ` digest: "` + strings.Repeat(`\0`, 32) + `"}`, pb.Code_CODE_WRONG_DIGEST, "zeros"},
	{`status {id {anchor: 1 key: "0123456789abcdef"}}`, pb.Code_CODE_MALFORMED, "no time"},
	{`status {id {key: "0123456789abcdef"}}`, pb.Code_CODE_MALFORMED, "no anchor"},
	{`statement {account: 1 cursor: "-1"}`, pb.Code_CODE_MALFORMED, "cursor"},
	{`pay {` + GoodID + ` terms {legs {} legs {} reference: "` + strings.Repeat("r", 65) + `"}}`, pb.Code_CODE_TOO_LARGE, "a reference of 65 bytes"},
	{`pay {` + GoodID + ` terms {legs {} legs {} reference: "a\tb"}}`, pb.Code_CODE_MALFORMED, "cannot be printed"},
	{`pay {` + GoodID + ` terms {legs {} legs {} refunds {key: "short"}}}`, pb.Code_CODE_MALFORMED, "refunded payment's id"},
	{`pay {` + GoodID + ` terms {legs {} legs {} refunds {anchor: 1 time: 1 key: "0123456789abcdef"}}}`, pb.Code_CODE_MALFORMED, "refunded payment's id"},
	{`cancel {id {proposer {member: 1} anchor: 1 time: 1 key: "0123456789abcdef"}}`, pb.Code_CODE_MALFORMED, "number 0"},
	{`pay {` + GoodID + ` terms {` + Transfer + ` capture_within_ms: 2592000001}}`, pb.Code_CODE_TOO_LARGE, "at most 720h"},
	{`pay {` + GoodID + ` terms {` + FullTerms + ` capture_within_ms: 1}}`, pb.Code_CODE_MALFORMED, "cannot have fences"},
	{`vote {` + GoodID + ` yes: true amount: -1}`, pb.Code_CODE_BAD_AMOUNT, "negative"},
	{`vote {` + GoodID + ` amount: 1}`, pb.Code_CODE_MALFORMED, "a no has an amount"},
	{`statement {account: 1 reference: "a\tb"}`, pb.Code_CODE_MALFORMED, "cannot be printed"},
	{`list_accounts {cursor: "4.0"}`, pb.Code_CODE_MALFORMED, "cursor"},
	{`list_accounts {member: 77}`, pb.Code_CODE_NOT_PERMITTED, "another member's"},
	{`feed {cursor: "AQQAAAAA"}`, pb.Code_CODE_MALFORMED, "cursor"}, // it begins at shard 4
	{`feed {cursor: "AQAAAA"}`, pb.Code_CODE_MALFORMED, "cursor"},   // of a cluster of two shards
	{`acquire {ticket: 1}`, pb.Code_CODE_MALFORMED, "a resource is"},
}
