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
			grows: random.IntN(4) == 0}
		switch {
		case i < 10:
			j.kind = setup
		case i == 10:
			j.kind = flush
		case i < 15:
			j.kind = untimed
		case i < 55:
			j.writers = random.IntN(mostWriters + 1)
			j.last = i >= 50
		default:
			j.kind = known
		}
		if random.IntN(5) == 0 {
			j.holds = "a folder"
		}
		if i > 0 && random.IntN(2) == 0 {
			j.needs = []*job{jobs[random.IntN(min(i, 10))]}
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
				early := slices.Contains(a.needs, b.job) && a.from < b.to || a.last && !b.last && b.kind == timed && a.from < b.from
				if overlap && share || early {
					t.Errorf("seed %d: %+v beside %+v", seed, a, b)
				}
			}
		}
	}
}

// checkTheDisk reports each job that began in company which its kind or the bound on writers forbids.
func checkTheDisk(t *testing.T, results []result) {
	t.Helper()
	for _, a := range results {
		writers := 0
		for _, b := range results {
			if b.from <= a.from && a.from < b.to {
				writers += b.writers
			}
			preparing := b.kind == setup || b.kind == flush && a.job != b.job
			if a.from < b.to && ((a.kind == timed || a.kind == flush) && preparing || a.kind == known && b.kind != known) {
				t.Fatalf("%+v began before the end of %+v", *a.job, *b.job)
			}
		}
		if writers > mostWriters {
			t.Fatalf("%d wrote at once, at %v", writers, a.from)
		}
	}
}

func TestTimedJobsShareTheDiskWithFewOthers(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		checkTheDisk(t, predict(randomJobs(random), 1+random.IntN(32)))
	}
}

func TestAJobPassesAnotherOnlyIfThatIsNotDelayed(t *testing.T) {
	for name, c := range map[string]struct {
		blocked, passer job
		passes          bool
	}{
		"it ends before the cores are wanted":   {job{cores: 8}, job{cores: 2, expected: 5}, true},
		"it would keep the cores":               {job{cores: 8}, job{cores: 2, expected: 15}, false},
		"the cores will be spare":               {job{cores: 6}, job{cores: 2, expected: 15}, true},
		"it ends before the disk is wanted":     {job{cores: 1, writers: mostWriters}, job{cores: 1, writers: 1, expected: 5}, true},
		"it would keep the disk":                {job{cores: 1, writers: mostWriters}, job{cores: 1, writers: 1, expected: 15}, false},
		"it does not write, so it keeps no one": {job{cores: 1, writers: mostWriters}, job{cores: 1, expected: 15}, true},
	} {
		c.blocked.expected = 20
		s := newSchedule([]*job{{cores: 4, writers: 1, expected: 30}, &c.blocked, &c.passer}, []int{0, 1, 2, 3, 4, 5, 6, 7})
		s.next(0)
		if l, found := s.next(20); found != c.passes || found && l.job != &c.passer {
			t.Errorf("%s: %+v started", name, l.job)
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
	jobs := []*job{broken, next, {step: "after", cores: 1, needs: []*job{next}}, {step: "other", cores: 1}, {step: "last", cores: 1, last: true},
		{step: "known", kind: known, cores: 1}}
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
