package commit

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/codec/codectest"
)

func FuzzRow(f *testing.F) {
	codectest.Fuzz(f, &Payment{}, &Record{}, &part{}, &accusation{})
}

func FuzzMessage(f *testing.F) {
	var samples []codec.Value
	for _, message := range Messages.Members() {
		samples = append(samples, message)
	}
	codectest.Fuzz(f, samples...)
}
