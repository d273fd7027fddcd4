package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// A pkg is a package as one variant builds it.
type pkg struct {
	dir   string
	files []*file
}

// A file is what the plan needs to know of a Go file.
type file struct {
	path       string
	tests      []test
	knownIssue string
	servers    bool // it is a test's, and can start real servers
	concurrent bool // it can start a goroutine or a process
}

func (p pkg) tests() (tests []test) {
	for _, f := range p.files {
		tests = append(tests, f.tests...)
	}
	return tests
}

func (p pkg) startsServers() bool {
	return slices.ContainsFunc(p.files, func(f *file) bool { return f.servers })
}

func (p pkg) concurrent() bool {
	return slices.ContainsFunc(p.files, func(f *file) bool { return f.servers || f.concurrent })
}

// A tree reads each file once, so variants that share a file share its pointer.
type tree map[string]*file

// packages returns those that have tests. What does not compile is left for its own job to report.
func (t tree) packages(v variant) (packages []pkg, err error) {
	root, err := os.Getwd()
	if err != nil {
		return nil, err
	}
	list := exec.Command("go", slices.Concat([]string{"list", "-e", "-find", "-json=Dir,GoFiles,TestGoFiles,XTestGoFiles"}, v.flags(), []string{"./..."})...)
	list.Stderr = os.Stderr
	if v.race {
		list.Env = append(os.Environ(), "CGO_ENABLED=1")
	}
	output, err := list.Output()
	if err != nil {
		return nil, fmt.Errorf("list the packages: %w", err)
	}
	for decoder := json.NewDecoder(bytes.NewReader(output)); decoder.More(); {
		var listed struct {
			Dir                                string
			GoFiles, TestGoFiles, XTestGoFiles []string
		}
		if err := decoder.Decode(&listed); err != nil {
			return nil, err
		}
		testFiles := slices.Concat(listed.TestGoFiles, listed.XTestGoFiles)
		if len(testFiles) == 0 {
			continue
		}
		dir, err := filepath.Rel(root, listed.Dir)
		if err != nil {
			return nil, err
		}
		p := pkg{dir: dir}
		for _, name := range slices.Concat(listed.GoFiles, testFiles) {
			p.files = append(p.files, t.read(filepath.Join(dir, name)))
		}
		packages = append(packages, p)
	}
	return packages, nil
}

var testName = regexp.MustCompile(`^(Test|Fuzz)($|[^\p{Ll}])`)

func (t tree) read(path string) *file {
	if f := t[path]; f != nil {
		return f
	}
	f := &file{path: path}
	t[path] = f
	syntax, _ := parser.ParseFile(token.NewFileSet(), path, nil, parser.ParseComments|parser.SkipObjectResolution) // the compiler will complain
	if syntax == nil {
		return f
	}
	isTest := strings.HasSuffix(path, "_test.go")
	for node := range ast.Preorder(syntax) {
		switch n := node.(type) {
		case *ast.FuncDecl:
			if name := n.Name.Name; isTest && n.Recv == nil && name != "TestMain" && testName.MatchString(name) {
				f.tests = append(f.tests, test{filepath.Dir(path), name})
			}
		case *ast.ImportSpec:
			f.servers = f.servers || isTest && strings.Contains(n.Path.Value, "/lab/localcluster")
			f.concurrent = f.concurrent || n.Path.Value == `"os/exec"`
		case *ast.GoStmt:
			f.concurrent = true
		case *ast.SelectorExpr:
			f.concurrent = f.concurrent || n.Sel.Name == "Go" || n.Sel.Name == "AfterFunc"
		}
	}
	for _, group := range syntax.Comments {
		for _, comment := range group.List {
			if name, found := strings.CutPrefix(comment.Text, "// Known issue: "); found {
				f.knownIssue = strings.TrimSpace(f.knownIssue + " " + name)
			}
		}
	}
	return f
}

// namesIn returns the strings in a slice that a file declares. If its elements are structs, it returns the first field of each.
func namesIn(path, variable string) (names []string, err error) {
	syntax, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	unreadable := fmt.Errorf("%s does not declare %s as a literal list of names", path, variable)
	for node := range ast.Preorder(syntax) {
		spec, ok := node.(*ast.ValueSpec)
		if !ok || spec.Names[0].Name != variable || len(spec.Values) == 0 {
			continue
		}
		list, ok := spec.Values[0].(*ast.CompositeLit)
		if !ok {
			return nil, unreadable
		}
		for _, element := range list.Elts {
			if fields, ok := element.(*ast.CompositeLit); ok && len(fields.Elts) > 0 {
				element = fields.Elts[0]
			}
			name, ok := element.(*ast.BasicLit)
			if !ok {
				return nil, unreadable
			}
			names = append(names, strings.Trim(name.Value, `"`))
		}
		return names, nil
	}
	return nil, unreadable
}
