package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A record is one run: a line of a results file, with its "figures" and "settings" lifted to the top.
// Its "group" names the section of results/runs.md that lists it.
type record map[string]any

// runs are some records of one file, oldest first. Invariant: there is at least one.
type runs struct {
	File string // without ".jsonl"
	List []record
}

func readRuns(dir, file string) (runs, error) {
	text, err := os.ReadFile(filepath.Join(dir, file+".jsonl"))
	if err != nil {
		return runs{}, err
	}
	all := runs{File: file}
	for line := range bytes.Lines(text) {
		var r record
		if err := json.Unmarshal(line, &r); err != nil {
			return runs{}, fmt.Errorf("%s.jsonl, line %d: %w", file, len(all.List)+1, err)
		}
		for _, nested := range []string{"figures", "settings"} {
			values, _ := r[nested].(map[string]any)
			maps.Copy(r, values)
		}
		r["group"] = r.group()
		all.List = append(all.List, r)
	}
	return all, nil
}

var workloadName = regexp.MustCompile(`([\w-]+)\.yaml`)

func (r record) group() string {
	for _, key := range []string{"drill", "study", "fault"} {
		if name, ok := r[key].(string); ok {
			return name
		}
	}
	command, _ := r["command"].(string)
	if match := workloadName.FindStringSubmatch(command); match != nil {
		return match[1]
	}
	return ""
}

// A condition is KEY=TEXT, KEY~PART, KEY!~PART, KEY<=NUMBER or KEY>=NUMBER.
var condition = regexp.MustCompile(`^(\w+)(=|~|!~|<=|>=)(.*)$`)

// satisfies reports whether a run meets every condition. A number that is missing meets no limit.
func (r record) satisfies(conditions []string) (bool, error) {
	met := true
	for _, c := range conditions {
		parts := condition.FindStringSubmatch(c)
		if parts == nil {
			return false, fmt.Errorf("%q is not a condition", c)
		}
		value := r[parts[1]]
		operator := parts[2]
		operand := parts[3]
		switch operator {
		case "=":
			met = met && fmt.Sprint(value) == operand
		case "~":
			met = met && strings.Contains(fmt.Sprint(value), operand)
		case "!~":
			met = met && !strings.Contains(fmt.Sprint(value), operand)
		default:
			limit, err := strconv.ParseFloat(operand, 64)
			if err != nil {
				return false, fmt.Errorf("condition %q: %w", c, err)
			}
			n, present := value.(float64)
			within := n <= limit
			if operator == ">=" {
				within = n >= limit
			}
			met = met && present && within
		}
	}
	return met, nil
}

func (rs runs) matching(conditions []string) ([]record, error) {
	var kept []record
	for _, r := range rs.List {
		met, err := r.satisfies(conditions)
		if err != nil {
			return nil, err
		}
		if met {
			kept = append(kept, r)
		}
	}
	return kept, nil
}

// Where keeps the runs that meet every condition. It is an error if none does.
func (rs runs) Where(conditions ...string) (runs, error) {
	kept, err := rs.matching(conditions)
	if err != nil {
		return runs{}, err
	}
	if len(kept) == 0 {
		return runs{}, fmt.Errorf("no run in %s.jsonl has %q", rs.File, conditions)
	}
	return runs{rs.File, kept}, nil
}

// Newest keeps every run of the commit that was run last, so that nobody picks the runs that a page shows.
func (rs runs) Newest() runs {
	commit := rs.List[len(rs.List)-1]["commit"]
	kept := slices.DeleteFunc(slices.Clone(rs.List), func(r record) bool { return r["commit"] != commit })
	return runs{rs.File, kept}
}

// controls keeps the runs of an older commit that took turns with ours, under the same command. Their "beside" names our commit.
func (rs runs) controls(commit string, ours runs) (runs, error) {
	last := ours.List[len(ours.List)-1]
	conditions := []string{"commit=" + commit, fmt.Sprint("beside=", last["commit"])}
	for _, key := range []string{"group", "command", "flags"} {
		conditions = append(conditions, fmt.Sprint(key, "=", last[key]))
	}
	return rs.Where(conditions...)
}

// Groups splits the runs by group, in alphabetical order.
func (rs runs) Groups() []runs {
	byName := map[string][]record{}
	for _, r := range rs.List {
		name := r["group"].(string)
		byName[name] = append(byName[name], r)
	}
	var groups []runs
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		groups = append(groups, runs{rs.File, byName[name]})
	}
	return groups
}

// sorted returns the values of key in rising order, from the runs that have it. It is an error if none does.
func (rs runs) sorted(key string) ([]float64, error) {
	var values []float64
	for _, r := range rs.List {
		if n, ok := r[key].(float64); ok {
			values = append(values, n)
		}
	}
	if len(values) == 0 {
		return nil, fmt.Errorf("none of the chosen runs in %s.jsonl has %s", rs.File, key)
	}
	slices.Sort(values)
	return values, nil
}

func median(values []float64) float64 {
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}

// Ratio divides the median of key in these runs by its median in the others.
func (rs runs) Ratio(key string, others runs) (string, error) {
	ours, err := rs.sorted(key)
	if err != nil {
		return "", err
	}
	theirs, err := others.sorted(key)
	if err != nil {
		return "", err
	}
	return formatNumber(median(ours) / median(theirs)), nil
}

// BestStep is for runs whose load rose in steps. It returns the highest rate for each shard
// among the steps whose median second had a p99 under limitMS.
func (rs runs) BestStep(limitMS float64) string {
	best := 0.0
	for _, r := range rs.List {
		steps, _ := r["steps"].([]any)
		for _, s := range steps {
			step := s.(map[string]any)
			var p99s []float64
			for _, p99 := range step["p99_ms"].([]any) {
				p99s = append(p99s, p99.(float64))
			}
			if median(p99s) < limitMS {
				best = max(best, step["offered_per_s"].(float64)/r["shards"].(float64))
			}
		}
	}
	return formatNumber(best)
}
