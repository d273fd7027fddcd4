// Package shorttest keeps `go test -short` to the tests that are quick and deterministic.
package shorttest

import "testing"

// Skip leaves out of a short run a test that takes long, or that uses real sockets, processes or time.
func Skip(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("it takes long, or uses real sockets, processes or time")
	}
}
