//go:build alldrills

// Package greedy tests the drills that overload their clusters. They need the tag: on two
// cores they would starve the other tests, and outlast the ten minutes that Go allows a package.
package greedy

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/drill"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestDrills(t *testing.T) {
	if testing.Short() {
		t.Skip("drills take minutes")
	}
	for _, name := range drill.Greedy {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result, err := drill.Run(t.Context(), name, drill.Options{Seed: 1, Untimed: true, Binary: localtest.Binary(t), Log: t.Output()})
			if err != nil {
				t.Fatal(err)
			}
			t.Logf("\n%s", result)
			if err := result.Err(); err != nil {
				t.Error(err)
			}
		})
	}
}
