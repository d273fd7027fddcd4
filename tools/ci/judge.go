package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	module     = "github.com/tollgate-clearing/tollgate/"
	raceReport = "race-report"
	notRun     = "it was not run"
)

// A result is what became of a job.
type result struct {
	lane
	to      time.Duration // since the run began
	cpu     time.Duration
	written int64         // bytes
	sync    time.Duration // the mean of the probe's syncs while it ran
	log     string

	failure  string // empty if it passed
	remark   string // about a known issue
	evidence string // the output that explains the failure
	races    string // the race detector's reports
	outcomes []outcome
}

// An outcome is what became of a test. Its verdict is pass, fail, skip or, if it never ended, run.
type outcome struct {
	test
	verdict string
	took    time.Duration
	output  []string
}

// judge reads a job's log, and leaves it as plain text.
func (m *machine) judge(r *result, j *job, exit error, folder string) error {
	output, err := os.ReadFile(r.log)
	if err != nil {
		return err
	}
	if j.suite == nil {
		judgeCommand(r, string(output), exit)
		return nil
	}
	if j.suite.binary != "" {
		convert := exec.Command(m.test2json, "-t", "-p", j.suite.packages[0])
		convert.Stdin = bytes.NewReader(output)
		output, err = convert.Output()
		if err != nil {
			return fmt.Errorf("convert the log: %w", err)
		}
	}
	text := judgeSuite(r, j.suite, string(output), exit)
	reports, err := filepath.Glob(filepath.Join(folder, raceReport+".*"))
	if err != nil {
		return err
	}
	for _, path := range reports {
		report, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		r.failure = "the race detector reported"
		r.races += string(report)
	}
	r.evidence += r.races
	return os.WriteFile(r.log, []byte(text+r.races), 0o644)
}

func judgeCommand(r *result, output string, exit error) {
	lines := slices.Collect(strings.Lines(output))
	if exit != nil {
		r.failure = exit.Error()
		r.evidence = excerpt(lines)
	}
	for _, line := range lines {
		if strings.HasPrefix(line, "known issue ") {
			r.remark = strings.TrimSpace(line)
		}
	}
}

// judgeSuite takes the events of go test -json, and returns their text.
func judgeSuite(r *result, s *suite, events string, exit error) string {
	text, other := r.readEvents(events)
	var missing []string
	for _, t := range s.tests {
		if !slices.ContainsFunc(r.outcomes, func(o outcome) bool { return o.test == t }) {
			missing = append(missing, t.name)
		}
	}
	switch {
	case s.knownIssue != "" && len(r.outcomes) > 0 && exit != nil:
		r.remark = "known issue " + s.knownIssue + ": failed, as expected"
		return text
	case exit != nil:
		r.failure = exit.Error()
	case len(missing) > 0:
		r.failure = fmt.Sprintf("these tests did not run: %v", missing)
	case s.knownIssue != "":
		r.remark = "known issue " + s.knownIssue + ": passed this time"
		return text
	default:
		return text
	}
	for _, o := range r.outcomes {
		if o.failed() {
			r.evidence += excerpt(o.output)
		}
	}
	r.evidence += excerpt(other)
	return text
}

func (o outcome) failed() bool { return o.verdict == "fail" || o.verdict == "run" }

// readEvents fills in the outcomes. It returns all the output, and the lines that are no test's and no sign of success.
func (r *result) readEvents(events string) (text string, other []string) {
	var all strings.Builder
	index := map[test]int{}
	for line := range strings.Lines(events) {
		var event struct {
			Action, Package, Test, Output string
			Elapsed                       float64
		}
		if json.Unmarshal([]byte(line), &event) != nil {
			event.Output = line // the go command's own
		}
		all.WriteString(event.Output)
		if event.Test == "" {
			if event.Output != "" && event.Output != "PASS\n" && !strings.HasPrefix(event.Output, "ok  ") && !strings.HasPrefix(event.Output, "?   ") {
				other = append(other, event.Output)
			}
			continue
		}
		t := test{strings.TrimPrefix(event.Package, module), event.Test}
		if _, seen := index[t]; !seen {
			index[t] = len(r.outcomes)
			r.outcomes = append(r.outcomes, outcome{test: t, verdict: "run"})
		}
		switch o := &r.outcomes[index[t]]; event.Action {
		case "output":
			o.output = append(o.output, event.Output)
		case "pass", "fail", "skip":
			o.verdict = event.Action
			o.took = time.Duration(event.Elapsed * float64(time.Second))
		}
	}
	return all.String(), other
}

// excerpt keeps both ends of a long output. The log has it all.
func excerpt(lines []string) string {
	const each = 100
	if len(lines) > 2*each {
		lines = slices.Concat(lines[:each], []string{"[...]\n"}, lines[len(lines)-each:])
	}
	return strings.Join(lines, "")
}
