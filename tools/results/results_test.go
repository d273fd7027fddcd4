package main

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const docs = "../../docs"

func TestThePagesShowTheResults(t *testing.T) {
	for _, page := range pages {
		old, fresh, err := refresh(docs, page)
		if err != nil {
			t.Fatal(err)
		}
		if fresh != old {
			t.Errorf("docs/%s is not what docs/results gives: run `go -C tools run ./results`", page)
		}
	}
}

// The README selects its runs by a template of its own, which could drift from that of the full tables.
func TestTheReadmeQuotesThePerformancePage(t *testing.T) {
	_, readme, err := refresh(docs, "../README.md")
	if err != nil {
		t.Fatal(err)
	}
	_, full, err := refresh(docs, "performance.md")
	if err != nil {
		t.Fatal(err)
	}
	figure := regexp.MustCompile(`[0-9]+([,.][0-9]+| to [0-9]+)*`)
	for row := range strings.Lines(marked.FindStringSubmatch(readme)[2]) {
		cells := strings.Split(row, " | ")
		if len(cells) < 3 {
			continue
		}
		measured := figure.FindAllString(cells[1], -1)
		hasAll := func(line string) bool {
			there := figure.FindAllString(line, -1)
			return !slices.ContainsFunc(measured, func(f string) bool { return !slices.Contains(there, f) })
		}
		if !slices.ContainsFunc(strings.Split(full, "\n"), hasAll) {
			t.Errorf("no row of docs/performance.md has the figures %q", measured)
		}
	}
}

func TestARowShowsEveryRunOfTheNewestCommit(t *testing.T) {
	all := runs{File: "bench", List: []record{
		{"commit": "old", "group": "peak", "p99_ms": 10.0},
		{"commit": "new", "group": "peak", "p99_ms": 58.4},
		{"commit": "new", "group": "peak", "p99_ms": 1565.0},
		{"commit": "new", "group": "peak"}, // it gave no result, which counts as a miss
		{"commit": "newer", "group": "lone", "p99_ms": 4.0},
	}}
	peak, err := all.Where("group=peak")
	if err != nil {
		t.Fatal(err)
	}
	newest := peak.Newest()
	verdict, _ := newest.Meets("p99_ms<=100")
	span, _ := newest.Range("p99_ms")
	got := []string{span, verdict, newest.Source()}
	want := []string{"58 to 1,565", "**Met in 1 of 3**", "[3 runs](results/runs.md#bench-peak) at `new`"}
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestFiguresReadAsPlainSentences(t *testing.T) {
	for _, c := range []struct {
		values      []float64
		wait, count string
	}{
		{[]float64{0, 0}, "0 ms", "no payment"},
		{[]float64{1}, "1 ms", "one payment"},
		{[]float64{1200, 0}, "0 to 1,200 ms", "0 to 1,200 payments"},
		{[]float64{never, 117, never}, "117 ms, but endless in 2 of 3 runs", ""},
		{[]float64{never}, "endless", ""},
	} {
		var rs runs
		for _, v := range c.values {
			rs.List = append(rs.List, record{"n": v})
		}
		if got, err := rs.Wait("n"); err != nil || got != c.wait {
			t.Errorf("%v as a wait: got %q, %v, want %q", c.values, got, err, c.wait)
		}
		if got, err := rs.Count("n", "payment"); c.count != "" && (err != nil || got != c.count) {
			t.Errorf("%v as a count: got %q, %v, want %q", c.values, got, err, c.count)
		}
	}
}

func TestOnlyRunsThatTookTurnsAreCompared(t *testing.T) {
	all := runs{List: []record{
		{"commit": "old", "beside": "earlier", "command": "a", "p99_ms": 1.0},
		{"commit": "old", "beside": "new", "command": "b", "p99_ms": 2.0},
		{"commit": "first", "beside": "new", "command": "a", "p99_ms": 4.0},
		{"commit": "old", "beside": "new", "command": "a", "p99_ms": 80.0},
		{"commit": "new", "command": "a", "p99_ms": 20.0},
	}}
	ours := all.Newest()
	theirs, err := all.controls("old", ours)
	if err != nil {
		t.Fatal(err)
	}
	if got, _ := ours.Ratio("p99_ms", theirs); got != "0.25" {
		t.Errorf("the ratio is %s, want 0.25", got)
	}
}

func TestAClaimWithoutRunsIsAnError(t *testing.T) {
	all := runs{List: []record{{"group": "peak", "p99_ms": 10.0}}}
	if _, err := all.Where("group=lone"); err == nil {
		t.Error("a selection of no runs was accepted")
	}
	if _, err := all.Range("p50_ms"); err == nil {
		t.Error("a range of no values was accepted")
	}
}

func TestThePicturesShowTheResults(t *testing.T) {
	for _, p := range pictures {
		fresh := filepath.Join(t.TempDir(), p.file)
		if err := p.draw(filepath.Join(docs, "results", p.results), fresh); err != nil {
			t.Fatal(err)
		}
		if !slices.Equal(shapes(t, fresh), shapes(t, filepath.Join(docs, p.file))) {
			t.Errorf("docs/%s is not what docs/results/%s gives: run `go -C tools run ./results`", p.file, p.results)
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

func TestEachPromiseHasARowThatNamesACheck(t *testing.T) {
	_, page, err := refresh(docs, "results/checks.md")
	if err != nil {
		t.Fatal(err)
	}
	rows := regexp.MustCompile(`(?m)^\| P\d+ \|.*$`).FindAllString(page, -1)
	if len(rows) != 168 {
		t.Errorf("there are %d rows", len(rows))
	}
	for _, row := range rows {
		if strings.Contains(row, "| Not checked |  |") {
			t.Errorf("nothing checks %s", row)
		}
	}
}

func TestAPromiseIsJudgedByTheLastCommitThatHadCasesOfIt(t *testing.T) {
	dir := t.TempDir()
	write := func(name, text string) string {
		path := filepath.Join(dir, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(text), 0o600)); err != nil {
			t.Fatal(err)
		}
		return path
	}
	log := func(name, lines string) string {
		return write(name, "Arguments: -seed 1\nSeed 1: 9 attempts and pushes, 2 episodes of faults\n"+lines+"1 held, 1 broken, 1 not checked.\n")
	}
	write("results/outside.jsonl", "")
	old := log("old", "P1   BROKEN 1 of 4   a\nP2   held 7   b\n")
	first := log("first", "P1   held 1200   a\nP2   not checked   b\nP3   held 5   c\n")
	second := log("second", "P1   held 30   a\nP3   BROKEN 2 of 6   c\n")
	if err := errors.Join(recordOutside(dir, "old", []string{old}), recordOutside(dir, "new", []string{first, second, first})); err != nil {
		t.Fatal(err)
	}
	if recordOutside(dir, "new", []string{write("cut", "Arguments: -seed 1\n")}) == nil {
		t.Error("a run that did not finish was recorded")
	}
	all, err := readRuns(filepath.Join(dir, "results"), "outside")
	if err != nil {
		t.Fatal(err)
	}
	got := []string{all.Judged("P1"), all.Judged("P2"), all.Judged("P3"), all.Judged("P4")}
	want := []string{
		"Held in 1,230: [2 runs](results/runs.md#outside) at `new`",
		"Held in 7: [1 run](results/runs.md#outside) at `old`",
		"**Broken** in 2 of 11 cases: [2 runs](results/runs.md#outside) at `new`",
		"Not checked",
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
