//go:build integration

package main

import "testing"

// The README's commands include the demo and a benchmark, which take too long for every run.
func TestReadme(t *testing.T) { playDocument(t, "../../README.md") }
