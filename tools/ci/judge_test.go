package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
)

// events makes the output of go test -json from steps such as "run TestA".
func events(steps ...string) (lines string) {
	for _, step := range steps {
		action, name, _ := strings.Cut(step, " ")
		lines += fmt.Sprintf(`{"Action":%q,"Package":"%sa","Test":%q}`+"\n", action, module, name)
	}
	return lines
}

func TestVerdicts(t *testing.T) {
	failed := errors.New("exit status 1")
	for name, c := range map[string]struct {
		knownIssue, events string
		exit               error
		again              string // empty if the job passes
	}{
		"all pass":                 {"", events("pass TestA", "skip TestB"), nil, ""},
		"one never ran":            {"", events("pass TestA"), nil, "step:job"},
		"a subtest fails":          {"", events("run TestA", "pass TestA/x", "fail TestA/y", "fail TestA", "pass TestB"), failed, "step:a:TestA/y"},
		"one hangs":                {"", events("pass TestA", "run TestB"), failed, "step:a:TestB"},
		"it does not build":        {"", "a.go:1: syntax error\n", failed, "step:job"},
		"a known issue fails":      {"bug", events("fail TestA"), failed, ""},
		"a known issue passes":     {"bug", events("pass TestA", "pass TestB"), nil, ""},
		"a known issue cannot run": {"bug", "exec format error\n", failed, "step:job"},
	} {
		r := result{lane: lane{job: &job{step: "step", what: "job"}}}
		judgeSuite(&r, &suite{tests: []test{{"a", "TestA"}, {"a", "TestB"}}, knownIssue: c.knownIssue}, c.events, c.exit)
		if (r.failure == "") != (c.again == "") || r.failure != "" && !slices.Equal(r.again(), []string{c.again}) {
			t.Errorf("%s: the failure is %q, and %v would run it again", name, r.failure, r.again())
		}
	}
}
