package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func randomJobs(random *rand.Rand) (jobs []*job) {
	for i := range 60 {
		j := &job{cores: 1 + random.IntN(12), expected: time.Duration(1+random.IntN(300)) * time.Second,
			grows: random.IntN(4) == 0, last: i >= 50}
		if random.IntN(5) == 0 {
			j.holds = "a folder"
		}
		if i > 0 && random.IntN(2) == 0 {
			j.needs = []*job{jobs[random.IntN(min(i, 50))]}
		}
		jobs = append(jobs, j)
	}
	return jobs
}

func TestEachJobHasItsCoresToItself(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		jobs, cores := randomJobs(random), 1+random.IntN(32)
		results := predict(jobs, cores)
		if len(results) != len(jobs) {
			t.Fatalf("seed %d: %d of %d jobs ran", seed, len(results), len(jobs))
		}
		for _, a := range results {
			if len(a.cpus) < min(a.cores, cores) {
				t.Errorf("seed %d: a job that needs %d cores had %v", seed, a.cores, a.cpus)
			}
			for _, b := range results {
				overlap := a.job != b.job && a.from < b.to && b.from < a.to
				share := a.holds != "" && a.holds == b.holds || slices.ContainsFunc(a.cpus, func(core int) bool { return slices.Contains(b.cpus, core) })
				early := slices.Contains(a.needs, b.job) && a.from < b.to || a.last && !b.last && a.from < b.from
				if overlap && share || early {
					t.Errorf("seed %d: %+v beside %+v", seed, a, b)
				}
			}
		}
	}
}

func TestTheLongestStartsFirst(t *testing.T) {
	build := &job{step: "build", cores: 1, expected: 1}
	jobs := []*job{{step: "short", cores: 1, expected: 5}, {step: "long", cores: 1, expected: 9, needs: []*job{build}}, build}
	var order []string
	for _, r := range predict(jobs, 1) {
		order = append(order, r.step)
	}
	if !slices.Equal(order, []string{"build", "long", "short"}) {
		t.Error(order)
	}
}

func TestAFailureStopsOnlyWhatNeedsIt(t *testing.T) {
	broken := &job{step: "broken", cores: 1}
	next := &job{step: "next", cores: 1, needs: []*job{broken}}
	jobs := []*job{broken, next, {step: "after", cores: 1, needs: []*job{next}}, {step: "other", cores: 1}, {step: "last", cores: 1, last: true}}
	results := runAll(t.Context(), jobs, []int{7}, func(_ context.Context, l lane) (r result) {
		if l.job == broken {
			r.failure = "it broke"
		}
		return r
	}, func(result) {})
	want := map[string]string{"broken": "it broke", "next": notRun, "after": notRun}
	if len(results) != len(jobs) {
		t.Fatal(results)
	}
	for _, r := range results {
		if r.failure != want[r.step] {
			t.Errorf("%s: %q", r.step, r.failure)
		}
	}
}
