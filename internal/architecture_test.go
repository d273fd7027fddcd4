package internal

import (
	"go/ast"
	"go/build"
	"go/doc"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	// qualifiedName matches `package.Name` and `package.Type.Method`.
	qualifiedName = regexp.MustCompile("`([a-z]+(?:\\.\\w+){1,2})`")
	internalLink  = regexp.MustCompile(`\]\((internal/[^)#]+)`)
)

func architecture(t *testing.T) string {
	text, err := os.ReadFile("../ARCHITECTURE.md")
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// packages returns the packages under internal, without those that only help tests.
func packages() (all []*build.Package) {
	filepath.WalkDir(".", func(dir string, _ fs.DirEntry, _ error) error {
		if filepath.Base(dir) == "testdata" { // as the go command does
			return fs.SkipDir
		}
		pkg, err := build.ImportDir(dir, 0)
		if err == nil && dir != "." && !strings.HasSuffix(dir, "test") {
			all = append(all, pkg)
		}
		return nil
	})
	return all
}

func TestArchitectureListsThePackages(t *testing.T) {
	linked := map[string]bool{}
	for _, match := range internalLink.FindAllStringSubmatch(architecture(t), -1) {
		linked[match[1]] = true
		if _, err := os.Stat(filepath.Join("..", match[1])); err != nil {
			t.Errorf("ARCHITECTURE.md links to %s, which does not exist", match[1])
		}
	}
	for _, pkg := range packages() {
		if path := "internal/" + filepath.ToSlash(pkg.Dir); !linked[path] {
			t.Errorf("ARCHITECTURE.md has no line for %s", path)
		}
	}
}

func TestArchitectureNamesOnlyWhatExists(t *testing.T) {
	client, err := build.ImportDir("../client", 0)
	if err != nil {
		t.Fatal(err)
	}
	declared := map[string]bool{}
	for _, pkg := range append(packages(), client) {
		for _, name := range declarations(t, pkg) {
			declared[pkg.Name+"."+name] = true
		}
	}
	for _, match := range qualifiedName.FindAllStringSubmatch(architecture(t), -1) {
		if !declared[match[1]] {
			t.Errorf("ARCHITECTURE.md mentions %s, which is no function, type or method", match[1])
		}
	}
}

// declarations returns a package's functions, its types, and its methods as Type.Method.
func declarations(t *testing.T, pkg *build.Package) (names []string) {
	positions := token.NewFileSet()
	var files []*ast.File
	for _, name := range append(pkg.GoFiles, pkg.IgnoredGoFiles...) {
		file, err := parser.ParseFile(positions, filepath.Join(pkg.Dir, name), nil, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		files = append(files, file)
	}
	contents, err := doc.NewFromFiles(positions, files, pkg.Name, doc.AllDecls)
	if err != nil {
		t.Fatal(err)
	}
	functions := contents.Funcs
	for _, typ := range contents.Types {
		names = append(names, typ.Name)
		functions = append(functions, typ.Funcs...)
		for _, method := range typ.Methods {
			names = append(names, typ.Name+"."+method.Name)
		}
	}
	for _, function := range functions {
		names = append(names, function.Name)
	}
	return names
}

// A package imports only from its own layer and those before it, as ARCHITECTURE.md says.
var layers = []string{"base", "clientcore", "shard", "node", "server", "ops", "lab"}

// The layers through the shard are the state machine, which must give the same result on every replica.
var firstImpure = slices.Index(layers, "node")

// The simulator runs the node, which is given its clock, its disk and its network.
var system = []string{"net", "crypto/tls", "os/exec", "golang.org/x/sys/unix"}

var impure = []string{"os", "net", "syscall", "math/rand", "math/rand/v2", "crypto/rand", "context", "log/slog"}

// Package time is allowed for its Duration, but not for these.
var clocks = []string{"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "Tick", "NewTimer", "NewTicker"}

func layerOf(path string) int {
	top, _, _ := strings.Cut(path, "/")
	return slices.Index(layers, top)
}

func TestImportsPointInward(t *testing.T) {
	filepath.WalkDir(".", func(dir string, _ fs.DirEntry, _ error) error {
		pkg, err := build.ImportDir(dir, 0)
		if err != nil || dir == "." || strings.HasSuffix(dir, "test") {
			return nil
		}
		layer := layerOf(filepath.ToSlash(dir))
		if layer < 0 {
			t.Errorf("%s is in no layer", dir)
		}
		pure := layer < firstImpure && !strings.HasPrefix(dir, "clientcore")
		if pure {
			for _, file := range pkg.GoFiles {
				checkPure(t, filepath.Join(dir, file))
			}
		}
		for _, path := range pkg.Imports {
			_, inner, ours := strings.Cut(path, "tollgate/internal/")
			if ours && layerOf(inner) > layer || pure && slices.Contains(impure, path) || layer == firstImpure && slices.Contains(system, path) {
				t.Errorf("%s imports %s", dir, path)
			}
			// The history checker is evidence only if it shares nothing with the servers.
			if ours && (dir == "lab/check" || dir == "lab/recording") && layerOf(inner) < len(layers)-1 {
				t.Errorf("%s imports %s", dir, path)
			}
			// The outside check knows only what a user does, so that it can be aimed at any commit.
			if ours && strings.HasPrefix(dir, "lab/outside") && !strings.HasPrefix(inner, "lab/outside/") {
				t.Errorf("%s imports %s", dir, path)
			}
		}
		return nil
	})
}

// checkPure finds what no import would show: a goroutine, or a look at the clock.
func checkPure(t *testing.T, path string) {
	file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	for node := range ast.Preorder(file) {
		switch n := node.(type) {
		case *ast.GoStmt:
			t.Errorf("%s starts a goroutine", path)
		case *ast.SelectorExpr:
			if from, ok := n.X.(*ast.Ident); ok && from.Name == "time" && slices.Contains(clocks, n.Sel.Name) {
				t.Errorf("%s uses time.%s", path, n.Sel.Name)
			}
		}
	}
}
