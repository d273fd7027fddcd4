package main

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func TestTheLastWordsAreEachFailedJobsOwnErrors(t *testing.T) {
	t.Chdir(t.TempDir())
	for path, source := range map[string]string{"a/a_test.go": "t.Log(story)\nt.Error(err)\n", "lab/helper.go": `t.Logf("server:\n%s", log)`} {
		if err := os.MkdirAll(strings.Split(path, "/")[0], 0o755); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(source), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	failure := func(name, output string) outcome {
		return outcome{test: test{"a", name}, verdict: "fail", output: strings.SplitAfter(output, "\n")}
	}
	chatter := strings.Repeat("    a_test.go:1: chatter\n    helper.go:1: chatter:\n        more chatter\n", 500)
	one := result{lane: lane{job: &job{step: "test"}}, outcomes: []outcome{
		failure("TestOne", "=== RUN   TestOne\n"+chatter+"    a_test.go:2: got:\n        this\n"+chatter+"--- FAIL: TestOne (1.00s)\n")}}
	many := result{lane: lane{job: &job{step: "race"}}, outcomes: []outcome{failure("TestMany", chatter)}}
	for i := range 100 {
		many.outcomes = append(many.outcomes, failure(fmt.Sprint("TestMany/", i), "    a_test.go:2: long "+strings.Repeat("é", 900)+" end\n"))
	}
	script := result{lane: lane{job: &job{step: "lint"}}, failure: "exit status 1", evidence: "a.go:3:1: unused\n"}

	got := lastWords([]result{many, one, script})
	for _, want := range []string{"race:a:TestMany/0\n  a_test.go:2: long", " end\n", "and 98 more in race\n",
		"test:a:TestOne\n  a_test.go:2: got:\n  this\nlint: exit status 1\n  a.go:3:1: unused\n"} {
		if !strings.Contains(got, want) {
			t.Errorf("%q is missing", want)
		}
	}
	if t.Failed() || strings.Contains(got, "chatter") || len(got) > lastWordsBytes {
		t.Errorf("they are:\n%s", got)
	}
}
