// Package localtest starts local clusters for tests.
package localtest

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
)

// The go command keeps the programs that `go tool` builds in its cache, so every
// package's tests share one build and nothing is left to clean up. But `go tool`
// ignores -race and -tags, even in GOFLAGS. To test a program that is built with
// those, name it in TOLLGATE_TEST_BINARY.
var build = sync.OnceValues(func() (string, error) {
	if path := os.Getenv("TOLLGATE_TEST_BINARY"); path != "" {
		return path, nil
	}
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", err
	}
	root := filepath.Dir(string(module))
	if err := dependOnSources(root); err != nil {
		return "", err
	}
	// Packages take turns. Two that build at once both write the cached file in
	// place, and it cannot be run until the slower has finished: "text file busy".
	turn, err := os.Open(filepath.Join(root, "cmd", "tollgate"))
	if err != nil {
		return "", err
	}
	defer turn.Close()
	if err := syscall.Flock(int(turn.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	path, err := exec.Command("go", "tool", "-n", "tollgate").Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%w\n%s", err, exit.Stderr)
	}
	return strings.TrimSpace(string(path)), err
})

// dependOnSources lists the program's folders, which `go test` notices. Otherwise
// it would reuse a passing result after the server had changed.
func dependOnSources(root string) (err error) {
	for _, top := range []string{"client", "cmd", "internal", "proto"} {
		err = errors.Join(err, filepath.WalkDir(filepath.Join(root, top), func(string, fs.DirEntry, error) error { return nil }))
	}
	return err
}

// Binary returns the path of the tollgate program, built from this tree.
func Binary(t testing.TB) string {
	t.Helper()
	shorttest.Skip(t)
	path, err := build()
	if err != nil {
		t.Fatal("build tollgate:", err)
	}
	return path
}

// BinaryWithFiles returns the path of a script that runs that program with a limit on open files.
func BinaryWithFiles(t testing.TB, files int) string {
	t.Helper()
	limited := filepath.Join(t.TempDir(), "tollgate")
	script := fmt.Sprintf("#!/bin/sh\nulimit -n %d\nexec '%s' \"$@\"\n", files, Binary(t))
	check(t, os.WriteFile(limited, []byte(script), 0o700))
	return limited
}

// Start starts a cluster that ends with the test. The test fails if a server crashes.
func Start(t testing.TB, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	options.Binary = Binary(t)
	c, err := localcluster.Start(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			for _, id := range c.Servers() {
				t.Logf("server %d:\n%s", id, c.LogTail(id))
			}
		}
		if err := errors.Join(c.Crashes(), c.Close()); err != nil {
			t.Error(err)
		}
	})
	return c
}
