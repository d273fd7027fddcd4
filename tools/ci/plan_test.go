package main

import (
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// planOfTheRepository splits every package that can be split, whatever .ci/durations.txt says.
func planOfTheRepository(t *testing.T) []*job {
	t.Chdir("../..")
	jobs, err := plan(durations{})
	if err != nil {
		t.Fatal(err)
	}
	long := durations{}
	for _, j := range jobs {
		long[j.group()] = 2 * longestPart
	}
	jobs, err = plan(long)
	if err != nil {
		t.Fatal(err)
	}
	return jobs
}

// A file that needs two of the tags, or one that no step knows, would otherwise never run.
func TestEveryTestHasAJob(t *testing.T) {
	jobs, err := choose(planOfTheRepository(t), nil, 1)
	if err != nil {
		t.Fatal(err)
	}
	planned := map[test]bool{}
	for _, j := range jobs {
		if j.suite != nil && j.suite.variant.String() == "plain" {
			for _, found := range j.suite.tests {
				top, _, _ := strings.Cut(found.name, "/")
				planned[test{found.pkg, top}] = true
			}
		}
	}
	packages, err := tree{}.packages(variant{tag: "alldrills,heavy,knownissue,integration,browser"})
	if err != nil || len(packages) == 0 {
		t.Fatalf("found %d packages: %v", len(packages), err)
	}
	for _, p := range packages {
		for _, found := range p.tests() {
			if !planned[found] {
				t.Errorf("no job runs %v", found)
			}
		}
	}
}

func TestEveryTestRunsUnderTheDetectorOnce(t *testing.T) {
	jobs := planOfTheRepository(t)
	packages, err := tree{}.packages(raced)
	if err != nil {
		t.Fatal(err)
	}
	for _, p := range packages {
		if p.dir == simulator || p.dir == overload {
			continue
		}
		for _, found := range without(p.tests(), "TestDrills") {
			var steps []string
			for _, j := range jobs {
				if s := j.suite; s != nil && s.race && slices.Contains(s.packages, p.dir) && selects(s, found.name) {
					steps = append(steps, j.step)
				}
			}
			if len(steps) != 1 || p.concurrent() && steps[0] != "race" {
				t.Errorf("%v runs in %v", found, steps)
			}
		}
	}
}

func TestTheRepositorysJobsKeepOutOfEachOthersWay(t *testing.T) {
	jobs, err := choose(planOfTheRepository(t), nil, 1)
	if err != nil {
		t.Fatal(err)
	}
	for _, j := range jobs {
		marked := j.step == "known_issues"
		if j.step == "reproductions" {
			marked = exec.Command("grep", "-q", "^# Known issue: ", "internal/lab/bugs/testdata/"+j.what+"/run").Run() == nil
		}
		if marked != (j.kind == known) {
			t.Errorf("%s is of kind %d", j.name(), j.kind)
		}
	}
	for _, cores := range []int{2, 24, 32} {
		results := predict(jobs, cores)
		if len(results) != len(jobs) {
			t.Fatalf("on %d cores, %d of %d jobs ran", cores, len(results), len(jobs))
		}
		checkTheDisk(t, results)
		all := results[slices.IndexFunc(results, func(r result) bool { return r.step == "test" })]
		for _, r := range results {
			if r.job != all.job && r.from < all.to && all.from < r.to && r.kind != untimed && r.group() != "race:others" {
				t.Errorf("on %d cores, %s runs beside go test ./...", cores, r.name())
			}
		}
	}
}

func TestAScriptSaysWhatItIsAndNeeds(t *testing.T) {
	for text, want := range map[string]job{
		"#!/bin/bash\necho '# Cores: 9' '# Known issue: a'\n": {kind: timed, cores: taggedCores},
		"#!/bin/bash\n# Cores: 12\n":                          {kind: timed, cores: 12},
		"#!/bin/bash\n# Known issue: a\n# Cores: 6\n":         {kind: known, cores: 6},
	} {
		j := job{cores: taggedCores}
		j.readScript(text)
		if j.kind != want.kind || j.cores != want.cores {
			t.Errorf("%q is of kind %d, with %d cores", text, j.kind, j.cores)
		}
	}
}

// selects is what go test does with a name that has no slash.
func selects(s *suite, name string) bool {
	run, _, _ := strings.Cut(s.run, "/")
	skipped := s.skip != "" && regexp.MustCompile(s.skip).MatchString(name)
	return regexp.MustCompile(run).MatchString(name) && !skipped
}

func TestOneTestIsChosenWithItsLane(t *testing.T) {
	build := &job{step: "build"}
	all := []*job{build, {step: "race", what: "a", part: 2, cores: 3, needs: []*job{build},
		suite: &suite{variant: raced, skip: "TestB", packages: []string{"a", "b"}, tests: []test{{"a", "TestA"}}, timeout: time.Minute}}}
	jobs, err := choose(all, []string{"race:a:TestA/1_(s)"}, 2)
	if err != nil || len(jobs) != 3 || jobs[1] != build || jobs[2].cores != 3 {
		t.Fatal(jobs, err)
	}
	const want = `go test -race ./a -count=1 -timeout=1m0s -run=^(TestA)$/^(1_\(s\))$ -json -p=2`
	if got := strings.Join(jobs[0].suite.command(3), " "); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	if got := strings.Join((&suite{}).command(testCores), " "); !strings.HasSuffix(got, " -p=3 -cpu=5 -parallel=5") {
		t.Errorf("packages that share a lane are run by %s", got)
	}
	for _, wrong := range []string{"rac", "race:b", "race:a:TestB", "heavy:a:TestA"} {
		if _, err := choose(all, []string{wrong}, 1); err == nil {
			t.Errorf("%s was accepted", wrong)
		}
	}
}
