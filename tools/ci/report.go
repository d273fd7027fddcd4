package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

func (r result) took() time.Duration { return r.to - r.from }

// busy is how many cores it used, on average.
func (r result) busy() float64 { return r.cpu.Seconds() / r.took().Seconds() }

func (r result) syncMillis() float64 { return 1000 * r.sync.Seconds() }

func printResult(r result) {
	verdict := "ok"
	if r.failure != "" {
		verdict = "FAILED"
		fmt.Printf("== %s failed: %s\n%s== all of it is in %s\n", r.name(), r.failure, r.evidence, r.log)
	}
	line := fmt.Sprintf("[%4.0f s] %-6s %4.0f s, %4.1f of %2d cores, %5d MB, sync %5.1f ms  %s  %s",
		r.to.Seconds(), verdict, r.took().Seconds(), r.busy(), len(r.cpus), r.written/1e6, r.syncMillis(), r.name(), r.remark)
	fmt.Println(strings.TrimSpace(line))
}

// printTests lists each test as tests.txt does.
func printTests(jobs []*job) {
	lines := map[string]bool{}
	for _, j := range jobs {
		if j.suite != nil {
			for _, t := range j.suite.tests {
				lines[fmt.Sprint(j.suite.variant, " ", t.pkg, " ", t.name)] = true
			}
		}
	}
	fmt.Println(strings.Join(slices.Sorted(maps.Keys(lines)), "\n"))
}

func printPlan(jobs []*job, cores int) {
	results := predict(jobs, cores)
	slices.SortStableFunc(results, func(a, b result) int { return cmp.Compare(a.from, b.from) })
	for _, r := range results {
		fmt.Printf("%5.0f to %5.0f s  %s on %s\n", r.from.Seconds(), r.to.Seconds(), r.name(), coreList(r.cpus))
	}
	fmt.Printf("== it would take %.0f s\n", printSteps(results).Seconds())
}

// printSteps returns when the last ended.
func printSteps(results []result) (end time.Duration) {
	var steps []string
	byStep := map[string][]result{}
	for _, r := range results {
		if r.failure == notRun {
			continue
		}
		if byStep[r.step] == nil {
			steps = append(steps, r.step)
		}
		byStep[r.step] = append(byStep[r.step], r)
	}
	fmt.Printf("\n%-14s %5s %6s %6s %8s %12s %8s\n", "step", "jobs", "from", "to", "longest", "core-seconds", "busy")
	for _, step := range steps {
		from := byStep[step][0].from
		var to, longest, held, busy time.Duration
		for _, r := range byStep[step] {
			from = min(from, r.from)
			to = max(to, r.to)
			longest = max(longest, r.took())
			held += r.took() * time.Duration(len(r.cpus))
			busy += r.cpu
		}
		fmt.Printf("%-14s %5d %6.0f %6.0f %8.0f %12.0f %8.0f\n", step, len(byStep[step]), from.Seconds(), to.Seconds(), longest.Seconds(), held.Seconds(), busy.Seconds())
		end = max(end, to)
	}
	return end
}

// summarise prints the times and then the failures, and saves the durations and every test's outcome.
func summarise(results []result, logs string) error {
	end := printSteps(results)
	printSlowest(results)
	saved := save(results, logs)
	fmt.Printf("\n== the logs, durations.txt and tests.txt are in %s\n", logs)
	var failed []result
	for _, r := range results {
		if r.failure != "" {
			failed = append(failed, r)
			fmt.Printf("FAILED %s: %s", r.name(), r.failure)
			if r.sync > 0 {
				fmt.Printf(", while a sync took %.1f ms", r.syncMillis())
			}
			fmt.Println()
			for _, what := range r.again() {
				fmt.Printf("    .ci/run '%s'\n", strings.ReplaceAll(what, "'", `'\''`))
			}
		}
	}
	if len(failed) > 0 {
		fmt.Printf("\n== why\n%s", lastWords(slices.DeleteFunc(slices.Clone(failed), func(r result) bool { return r.failure == notRun })))
		return errors.Join(fmt.Errorf("%d of %d jobs FAILED, in %.0f s", len(failed), len(results), end.Seconds()), saved)
	}
	if saved == nil {
		fmt.Printf("== all passed in %.0f s\n", end.Seconds())
	}
	return saved
}

// again names each failed test that has no failed subtest, or else the job.
func (r result) again() (what []string) {
	for _, o := range r.outcomes {
		below := func(sub outcome) bool {
			return sub.failed() && sub.pkg == o.pkg && strings.HasPrefix(sub.name, o.name+"/")
		}
		if o.failed() && !slices.ContainsFunc(r.outcomes, below) {
			what = append(what, r.step+":"+o.pkg+":"+o.name)
		}
	}
	if len(what) == 0 {
		return []string{r.name()}
	}
	return what
}

func printSlowest(results []result) {
	var all []outcome
	for _, r := range results {
		for _, o := range r.outcomes {
			if slices.Contains(r.suite.tests, o.test) || strings.HasPrefix(o.name, "TestDrills/") {
				o.pkg = r.step + ":" + o.pkg
				all = append(all, o)
			}
		}
	}
	if len(all) == 0 {
		return
	}
	slices.SortStableFunc(all, func(a, b outcome) int { return cmp.Compare(b.took, a.took) })
	fmt.Println("\nthe slowest tests")
	for _, o := range all[:min(len(all), 20)] {
		fmt.Printf("%5.0f s  %s:%s\n", o.took.Seconds(), o.pkg, o.name)
	}
}

func save(results []result, logs string) error {
	var tests []string
	byName := map[string]result{} // so that a job that ran several times counts once
	for _, r := range results {
		if r.failure == "" && r.log != "" {
			byName[r.name()] = r
		}
		for _, o := range r.outcomes {
			tests = append(tests, fmt.Sprintf("%v %s %s %s %.2f\n", r.suite.variant, o.pkg, o.name, o.verdict, o.took.Seconds()))
		}
	}
	took, err := readDurations(durationsFile)
	if err != nil {
		return err
	}
	for _, r := range byName {
		delete(took, r.group())
	}
	for _, r := range byName {
		took[r.group()] += r.took()
	}
	slices.Sort(tests)
	return errors.Join(took.write(filepath.Join(logs, "durations.txt")), os.WriteFile(filepath.Join(logs, "tests.txt"), []byte(strings.Join(tests, "")), 0o644))
}
