package main

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
)

// inRelease returns the lines that go list prints for a release build.
func inRelease(t *testing.T, args ...string) []string {
	shorttest.Skip(t)
	out, err := exec.Command("go", append([]string{"list", "-tags", "release"}, args...)...).Output()
	if err != nil {
		t.Fatal(err)
	}
	return strings.FieldsFunc(string(out), func(r rune) bool { return r == '\n' })
}

func TestAReleaseLeavesOutTheLab(t *testing.T) {
	// Operators rehearse a restore with tollgate up, which needs this.
	const local = "github.com/tollgate-clearing/tollgate/internal/lab/localcluster"

	packages := inRelease(t, "-deps", ".")
	if !slices.Contains(packages, local) {
		t.Errorf("it has no %s", local)
	}
	for _, path := range packages {
		if strings.Contains(path, "/internal/lab/") && path != local || strings.Contains(path, "porcupine") {
			t.Errorf("it links %s", path)
		}
	}
	for _, path := range inRelease(t, "-f", `{{range .GoFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}`, ".", local) {
		source, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, word := range []string{"trial-release", "SIGSTOP", ") CorruptDisk(", ") Partition(", "var Intercept"} {
			if strings.Contains(string(source), word) {
				t.Errorf("it compiles %s, which has %q", path, word)
			}
		}
	}
}
