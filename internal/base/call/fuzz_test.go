package call

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/codec/codectest"
)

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
