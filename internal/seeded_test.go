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
)

// A test that draws other numbers on each run can pass here, and then fail in CI.
func TestTestsDrawTheSameOnEachRun(t *testing.T) {
	err := filepath.WalkDir("..", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && (entry.Name() == "node_modules" || entry.Name() == ".git") {
			return fs.SkipDir
		}
		if !strings.HasSuffix(path, "_test.go") || mayDrawAfresh.MatchString(filepath.ToSlash(path)) {
			return nil
		}
		text, err := os.ReadFile(path)
		imports := func(name string) bool { return strings.Contains(string(text), "\t\""+name+"\"\n") }
		if imports("math/rand/v2") && unseededDraw.Match(text) {
			t.Errorf("%s draws unseeded numbers: import internal/base/randtest as rand, or use rand.New with a seed", path)
		}
		if imports("pgregory.net/rapid") && !strings.Contains(string(text), "SeedRapid()") {
			t.Errorf("%s uses rapid unseeded: call randtest.SeedRapid from init", path)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
