// Package codectest fuzzes the types that codec reads.
package codectest

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
)

// Fuzz reads arbitrary bytes as each of the samples' types. The samples are pointers, and seed the search.
// No bytes may cause a panic, and a value that was read must survive being written and read again.
func Fuzz(f *testing.F, samples ...codec.Value) {
	for i, sample := range samples {
		f.Add(uint8(i), codec.Append(nil, sample))
	}
	f.Fuzz(func(t *testing.T, which uint8, data []byte) {
		kind := reflect.TypeOf(samples[int(which)%len(samples)]).Elem()
		first := reflect.New(kind).Interface().(codec.Value)
		if codec.Decode(data, first) != nil {
			return
		}
		written := codec.Append(nil, first)
		second := reflect.New(kind).Interface().(codec.Value)
		err := codec.Decode(written, second)
		if err != nil || !bytes.Equal(codec.Append(nil, second), written) {
			t.Errorf("%x was read as %+v, and that as %+v, with error %v", data, first, second, err)
		}
	})
}
