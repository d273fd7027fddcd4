package client

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// fill sets everything in a value, however deep, to something other than zero.
func fill(v reflect.Value) {
	switch {
	case v.CanInt():
		v.SetInt(int64(3e9)>>(64-v.Type().Bits()) | 1)
	case v.CanUint():
		v.SetUint(200)
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case v.Kind() == reflect.String:
		v.SetString("EUR")
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i))
		}
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem())
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 9, 9))
		fallthrough
	default:
		for i := range v.Len() {
			fill(v.Index(i))
		}
	}
}

// termsWithEachField has terms with one field filled in, for each field. So a new field cannot be left out unnoticed.
func termsWithEachField() []Terms {
	all := make([]Terms, reflect.TypeFor[Terms]().NumField())
	for i := range all {
		fill(reflect.ValueOf(&all[i]).Elem().Field(i))
	}
	return all
}

var someID = PaymentID{Terminal{12, 3}, 7, 1799150400000, Key{1, 2}}

func TestRequestsMatchTheGeneratedCode(t *testing.T) {
	same := func(w writer, want *pb.Request) {
		t.Helper()
		got := new(pb.Request)
		if err := proto.Unmarshal(w.Data, got); err != nil || !proto.Equal(got, want) {
			t.Errorf("wrote %v (%v), want %v", got, err, want)
		}
	}
	for _, terms := range termsWithEachField() {
		var w writer
		if terms.usual() {
			w.pay(&someID, &terms, true)
			same(w, payRequest(someID, terms, true))
		}
	}
	for _, v := range []vote{{id: someID}, {id: someID, code: "AC04"}, {someID, make([]byte, digestSize), true, true, ""}} {
		var w writer
		w.vote(&v, v.yes)
		same(w, v.request(v.yes))
	}
}

func FuzzServerBatch(f *testing.F) {
	digest := bytes.Repeat([]byte{7}, digestSize)
	payment := &pb.Payment{Id: someID.Proto(), State: 3, Reason: 17, Culprit: &pb.Terminal{Member: 4}, CulpritAccount: 8, Captured: 9, Digest: digest}
	for _, terms := range termsWithEachField() {
		data, _ := proto.Marshal(&pb.ServerBatch{Window: 5, Outcomes: []*pb.Payment{payment},
			Responses:   []*pb.Response{{Tag: 1, Body: &pb.Response_Payment{Payment: payment}, More: true}, {Tag: 2, Body: &pb.Response_Problem{Problem: &pb.Problem{Code: 2}}}},
			Invitations: []*pb.Invitation{{Id: someID.Proto(), Terms: terms.Proto(), Digest: digest, RemainingMs: 5, AsOf: 6, ForMember: true}}})
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		want := new(pb.ServerBatch)
		got, err := readBatch(data)
		if proto.Unmarshal(data, want) != nil {
			return
		}
		if err != nil || len(got.replies) != len(want.Responses) || len(got.invitations) != len(want.Invitations) {
			t.Fatalf("read %+v (%v), want %v", got, err, want)
		}
		for i, w := range want.Responses {
			r := got.replies[i]
			if r.tag != w.Tag || r.more != w.More || !bytes.Equal(r.digest, w.GetPayment().GetDigest()) || !proto.Equal(r.parsed.GetProblem(), w.GetProblem()) ||
				!reflect.DeepEqual(r.payment, paymentFrom(w.GetPayment())) || !proto.Equal(r.message(), w) {
				t.Errorf("read %+v, want %v", r, w)
			}
		}
		var reader invitationReader
		for i, w := range want.Invitations {
			invitation, asOf, err := reader.read(got.invitations[i], time.Time{})
			deadline := time.Time{}.Add(time.Duration(w.RemainingMs) * time.Millisecond)
			if err != nil || asOf != w.AsOf || !reflect.DeepEqual(invitation, Invitation{idFrom(w.Id), termsFrom(w.Terms), w.Digest, deadline, w.ForMember, nil}) {
				t.Errorf("read %+v (%v), want %v", invitation, err, w)
			}
		}
		want.Responses, want.Invitations = nil, nil
		if !proto.Equal(got.ServerBatch, want) {
			t.Errorf("read %v, want %v", got.ServerBatch, want)
		}
	})
}
