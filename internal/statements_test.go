package internal

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// A reader takes the header of an if, a switch or a for as a question, and misses a change that is made there.
func TestHeadersChangeNothing(t *testing.T) {
	checked := 0
	err := filepath.WalkDir("..", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && (entry.Name() == "node_modules" || entry.Name() == ".git") {
			return fs.SkipDir
		}
		name := strings.TrimPrefix(filepath.ToSlash(path), "../")
		if !strings.HasSuffix(name, ".go") {
			return nil
		}
		positions := token.NewFileSet()
		file, err := parser.ParseFile(positions, path, nil, parser.ParseComments|parser.SkipObjectResolution)
		if err != nil || ast.IsGenerated(file) {
			return err
		}
		checked++
		for node := range ast.Preorder(file) {
			if headerChangesState(node) {
				t.Errorf("%s:%d changes state in a header: give the change a line of its own", name, positions.Position(node.Pos()).Line)
			}
		}
		return nil
	})
	if err != nil || checked == 0 {
		t.Fatalf("checked %d files: %v", checked, err)
	}
}

// headerChangesState allows a header to declare variables, or to set err. It cannot see what a call does.
func headerChangesState(node ast.Node) bool {
	var first ast.Stmt
	switch n := node.(type) {
	case *ast.IfStmt:
		first = n.Init
	case *ast.SwitchStmt:
		first = n.Init
	case *ast.TypeSwitchStmt:
		first = n.Init
	case *ast.ForStmt:
		first = n.Init
	}
	assignment, ok := first.(*ast.AssignStmt)
	if !ok {
		return first != nil
	}
	return assignment.Tok != token.DEFINE && slices.ContainsFunc(assignment.Lhs, isState)
}

func isState(target ast.Expr) bool {
	variable, ok := target.(*ast.Ident)
	return !ok || variable.Name != "err" && variable.Name != "_"
}
