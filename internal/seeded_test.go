package internal

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var (
	unseededDraw = regexp.MustCompile(`[^.\w]rand\.(N|U?[iI]nt(32|64)?N?|(Exp|Norm)?Float(32|64)|Perm|Shuffle)[(\[]`)
	// CI does not judge what these draw: benchmarks, and searches that a person starts.
	mayDrawAfresh = regexp.MustCompile(`/speed_test\.go$|/lab/powercut/|/lab/sim/seeds_test\.go$|/compare/`)

	plainBubble = regexp.MustCompile(`synctest\.Test\(`)
	neverRaced  = regexp.MustCompile(`^\.\./(compare|tools)/`)
)

// A test that draws other numbers on each run can pass here, and then fail in CI.
func TestTestsDrawTheSameOnEachRun(t *testing.T) {
	forEachTestFile(t, mayDrawAfresh, func(path, text string) {
		imports := func(name string) bool { return strings.Contains(text, "\t\""+name+"\"\n") }
		if imports("math/rand/v2") && unseededDraw.MatchString(text) {
			t.Errorf("%s draws unseeded numbers: import internal/base/randtest as rand, or use rand.New with a seed", path)
		}
		if imports("pgregory.net/rapid") && !strings.Contains(text, "SeedRapid()") {
			t.Errorf("%s uses rapid unseeded: call randtest.SeedRapid from init", path)
		}
	})
}

func TestEveryBubbleHasOneProcessor(t *testing.T) {
	forEachTestFile(t, neverRaced, func(path, text string) {
		if plainBubble.MatchString(text) {
			t.Errorf("%s starts a bubble in which the race detector can crash: use bubbletest.Run", path)
		}
	})
}

func forEachTestFile(t *testing.T, except *regexp.Regexp, visit func(path, text string)) {
	err := filepath.WalkDir("..", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && (entry.Name() == "node_modules" || entry.Name() == ".git") {
			return fs.SkipDir
		}
		if !strings.HasSuffix(path, "_test.go") || except.MatchString(filepath.ToSlash(path)) {
			return nil
		}
		text, err := os.ReadFile(path)
		visit(path, string(text))
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
