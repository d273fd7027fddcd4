package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// A kind says what may run beside a job. Cores of its own do not protect a test, since all lanes share the disk.
type kind int

const (
	// timed is a job with tests that real time can fail. It waits until every setup and the flush have ended.
	timed kind = iota
	// setup installs or builds what others need.
	setup
	// flush writes out what the setups left in memory, once they have all ended.
	flush
	// untimed keeps no time and writes little, so it may fill any gap.
	untimed
	// known is expected to fail. It waits until every job of another kind has ended, and cannot fail the run.
	known
)

// follows reports that no job of this kind may start until every job of the other has ended.
func (k kind) follows(other kind) bool {
	switch k {
	case flush:
		return other == setup
	case timed:
		return other == setup || other == flush
	case known:
		return other != known
	}
	return false
}

// A job is one command, which has its cores to itself from its start to its end.
type job struct {
	step, what string
	part       int // from 1, if a package's tests are split among several jobs
	kind       kind
	cores      int
	writers    int // how many of the disk's mostWriters it takes
	expected   time.Duration

	needs []*job // must have passed first
	holds string // names files that it writes in the tree. Two jobs that hold the same never overlap
	// online keeps the machine's network, for a job that downloads.
	online bool
	// grows gives it every free core if no other job is waiting.
	grows bool
	// last makes it wait until all other timed jobs have started, so that it has a quieter disk.
	last bool

	// A job is a function of .ci/run, or a program and its arguments, or a suite.
	command []string
	suite   *suite
}

// group is the name that the parts of a package share.
func (j *job) group() string {
	return strings.TrimSuffix(j.step+":"+j.what, ":")
}

func (j *job) name() string {
	if j.part == 0 {
		return j.group()
	}
	return fmt.Sprint(j.group(), ".", j.part)
}

// A variant is a way to build the tests, and the program that they start.
type variant struct {
	tag  string
	race bool
}

var (
	plain    = variant{}
	raced    = variant{race: true}
	portable = variant{tag: "portable"}
)

func (v variant) String() string {
	switch {
	case v.race:
		return "race"
	case v == portable:
		return "portable"
	}
	return "plain"
}

func (v variant) flags() (flags []string) {
	if v.race {
		flags = append(flags, "-race")
	}
	if v.tag != "" {
		flags = append(flags, "-tags", v.tag)
	}
	return flags
}

// A test is a function, or one of its subtests. Its package is a folder, from the repository's root.
type test struct{ pkg, name string }

// A suite is some of Go's tests.
type suite struct {
	variant
	packages  []string // none means ./...
	binary    string   // runs the one package, if several jobs share it
	run, skip string
	flags     []string // of package testing, such as "short"
	timeout   time.Duration

	// tests must all run, or the job fails. So a wrong pattern cannot lose one.
	tests []test
	// knownIssue is the name of the bug that makes them fail.
	knownIssue string
}

// pattern matches only those names.
func pattern(names ...string) string {
	quoted := make([]string, len(names))
	for i, name := range names {
		quoted[i] = regexp.QuoteMeta(name)
	}
	return "^(" + strings.Join(quoted, "|") + ")$"
}

func namesOf(tests []test) (names []string) {
	for _, t := range tests {
		names = append(names, t.name)
	}
	return names
}

// only returns the job, narrowed to one of its tests or subtests.
func (j job) only(t test) *job {
	var levels []string
	for level := range strings.SplitSeq(t.name, "/") {
		levels = append(levels, pattern(level))
	}
	s := *j.suite
	s.packages = []string{t.pkg}
	s.run = strings.Join(levels, "/")
	s.skip = ""
	s.tests = []test{t}
	j.suite = &s
	j.what = t.pkg + ":" + t.name
	j.part = 0
	return &j
}

// choose returns the jobs that were asked for, so many times, and those that they need.
func choose(all []*job, asked []string, times int) ([]*job, error) {
	if len(asked) == 0 {
		asked = usualSteps
	}
	var chosen []*job
	var add func(*job)
	add = func(j *job) {
		if !slices.Contains(chosen, j) {
			chosen = append(chosen, j)
			for _, needed := range j.needs {
				add(needed)
			}
		}
	}
	for _, what := range asked {
		found := find(all, what)
		if len(found) == 0 {
			return nil, fmt.Errorf("%s is no step, job or test. The steps are %v, and in deep %v", what, usualSteps, deepSteps)
		}
		for _, j := range found {
			add(j)
			for range times - 1 {
				again := *j
				add(&again)
			}
		}
	}
	return chosen, nil
}

func find(all []*job, what string) (found []*job) {
	for _, j := range all {
		if what == j.step || what == j.group() || what == j.name() || what == "deep" && slices.Contains(deepSteps, j.step) {
			found = append(found, j)
		}
	}
	fields := strings.SplitN(what, ":", 3)
	if len(found) > 0 || len(fields) < 3 {
		return found
	}
	// A subtest runs in the lane of the nearest test above it.
	wanted := test{fields[1], fields[2]}
	for above := wanted; ; {
		for _, j := range all {
			if j.step == fields[0] && j.suite != nil && slices.Contains(j.suite.tests, above) {
				return []*job{j.only(wanted)}
			}
		}
		slash := strings.LastIndex(above.name, "/")
		if slash < 0 {
			return nil
		}
		above.name = above.name[:slash]
	}
}
