package call

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/codec/codectest"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func TestANameCannotPassForOtherDetails(t *testing.T) {
	kind, details := Describe(&EndLease{OnResource{domain.Resource{Owner: 1, Name: "x token=9\x1b[2K"}}, 3})
	if kind != "end_lease" || len(details) != 2 || details["token"] != "3" || details["resource"] != `"1/x token=9\x1b[2K"` {
		t.Errorf("got %s %q", kind, details)
	}
}

func FuzzCall(f *testing.F) {
	var samples []codec.Value
	for _, request := range Requests.Members() {
		samples = append(samples, &Call{Request: request})
	}
	for _, answer := range Answers.Members() {
		samples = append(samples, answer)
	}
	codectest.Fuzz(f, samples...)
}
