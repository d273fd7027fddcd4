package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const docs = "../../docs"

func TestThePicturesShowTheResults(t *testing.T) {
	for _, p := range pictures {
		fresh := filepath.Join(t.TempDir(), p.file)
		if err := p.draw(filepath.Join(docs, "results", p.results), fresh); err != nil {
			t.Fatal(err)
		}
		if !slices.Equal(shapes(t, fresh), shapes(t, filepath.Join(docs, p.file))) {
			t.Errorf("docs/%s is not what docs/results/%s gives: run `go -C tools run ./plot`", p.file, p.results)
		}
	}
}

var number = regexp.MustCompile(`[0-9]+\.[0-9]+`)

// shapes returns a picture's lines with their numbers rounded, since the last digits depend on the processor.
func shapes(t *testing.T, file string) []string {
	text, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	return strings.Split(number.ReplaceAllStringFunc(string(text), func(s string) string {
		f, _ := strconv.ParseFloat(s, 64)
		return strconv.FormatFloat(f, 'f', 1, 64)
	}), "\n")
}

func TestOnlyRunsThatNameACurveAreDrawn(t *testing.T) {
	file := filepath.Join(t.TempDir(), "runs.jsonl")
	err := os.WriteFile(file, []byte(`{"curve": "a", "figures": {"offered_per_s": 1000, "p50_ms": 2, "p99_ms": 3}}
{"figures": {"offered_per_s": 2000}}
`), 0o600)
	if err != nil {
		t.Fatal(err)
	}
	curves, err := readCurves(file)
	if err != nil || len(curves) != 1 || len(curves["a"]) != 1 {
		t.Fatalf("got %v, %v", curves, err)
	}
	if got := curves["a"][0].Figures; got.Offered != 1000 || got.waits != (waits{P50: 2, P99: 3}) {
		t.Errorf("the figures are %+v", got)
	}
}
