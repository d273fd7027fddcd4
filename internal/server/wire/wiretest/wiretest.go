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

// Parts of requests. The terms set every field.
const (
	GoodID        = `id {anchor: 1 time: 1 key: "0123456789abcdef"}`
	UnfencedTerms = `legs {account: 1 amount: -5 currency: "EUR" signer {member: 2 number: 1}} legs {account: 2 amount: 5 currency: "EUR"}
		voters {member: 3 number: 4} vote_timeout_ms: 70 memo: "m" vote_later: true`
	FullTerms = UnfencedTerms + ` fences {resource {owner: 1 name: "a"} token: 9 holder {member: 1 number: 1}}`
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
	{`feed {cursor: "AQQAAAAA"}`, pb.Code_CODE_MALFORMED, "cursor"}, // it begins at shard 4
	{`feed {cursor: "AQAAAA"}`, pb.Code_CODE_MALFORMED, "cursor"},   // of a cluster of two shards
	{`acquire {ticket: 1}`, pb.Code_CODE_MALFORMED, "a resource is"},
}
