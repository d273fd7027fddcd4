// Package workloads builds the reference workload files into the program, for drills and the demo.
package workloads

import _ "embed"

// Peak is the reference workload.
//
//go:embed peak.yaml
var Peak []byte

// Small is the same mix at a size for two cores.
//
//go:embed small.yaml
var Small []byte
