package main

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// A schedule decides which job starts next, and on which cores. It knows nothing of time or processes.
type schedule struct {
	all     int
	waiting []*job // the most urgent first
	passed  map[*job]bool
	held    map[string]bool

	// Invariant (lanes): each core is either here or in one running job's lane.
	free []int
}

// A lane is a running job and its cores.
type lane struct {
	*job
	cpus []int
}

// newSchedule puts the longest jobs first. One that others need is as long as itself and the longest of them.
func newSchedule(jobs []*job, cores []int) *schedule {
	length := map[*job]time.Duration{}
	var extend func(j *job, after time.Duration)
	extend = func(j *job, after time.Duration) {
		length[j] = max(length[j], j.expected+after)
		for _, needed := range j.needs {
			extend(needed, j.expected+after)
		}
	}
	for _, j := range jobs {
		extend(j, 0)
	}
	waiting := slices.Clone(jobs)
	slices.SortStableFunc(waiting, func(a, b *job) int { return cmp.Compare(length[b], length[a]) })
	return &schedule{all: len(cores), waiting: waiting, passed: map[*job]bool{}, held: map[string]bool{}, free: slices.Clone(cores)}
}

// next starts the most urgent job that is ready. If that must wait for cores, so do all: otherwise narrow jobs would keep a wide one out until the end.
func (s *schedule) next() (_ lane, found bool) {
	onlyLast := !slices.ContainsFunc(s.waiting, func(j *job) bool { return !j.last && s.possible(j) })
	for i, j := range s.waiting {
		cores := min(j.cores, s.all)
		ready := !slices.ContainsFunc(j.needs, func(needed *job) bool { return !s.passed[needed] })
		if !ready || s.held[j.holds] || j.last && !onlyLast {
			continue
		}
		if cores > len(s.free) {
			break
		}
		s.waiting = slices.Delete(s.waiting, i, i+1)
		if j.grows && len(s.waiting) == 0 {
			cores = len(s.free)
		}
		if j.holds != "" {
			s.held[j.holds] = true
		}
		return lane{j, s.take(cores)}, true
	}
	return lane{}, false
}

// possible reports that nothing which the job needs has failed.
func (s *schedule) possible(j *job) bool {
	return !slices.ContainsFunc(j.needs, func(needed *job) bool {
		passed, ended := s.passed[needed]
		return ended && !passed || !s.possible(needed)
	})
}

// take chooses the free cores that lie closest together, since neighbours may be one core's two halves.
func (s *schedule) take(n int) []int {
	best := 0
	for i := range len(s.free) - n + 1 {
		if s.free[i+n-1]-s.free[i] < s.free[best+n-1]-s.free[best] {
			best = i
		}
	}
	taken := slices.Clone(s.free[best : best+n])
	s.free = slices.Delete(s.free, best, best+n)
	return taken
}

func (s *schedule) end(l lane, passed bool) {
	s.passed[l.job] = passed
	delete(s.held, l.holds)
	s.free = append(s.free, l.cpus...)
	slices.Sort(s.free)
}

// runAll returns a result for every job. A failure stops only the jobs that need the one that failed.
func runAll(ctx context.Context, jobs []*job, cores []int, run func(context.Context, lane) result, ended func(result)) (results []result) {
	s := newSchedule(jobs, cores)
	done := make(chan result)
	began := time.Now()
	for running := 0; ; running-- {
		for ctx.Err() == nil {
			l, found := s.next()
			if !found {
				break
			}
			running++
			go func() {
				from := time.Since(began)
				r := run(ctx, l)
				r.lane = l
				r.from = from
				r.to = time.Since(began)
				done <- r
			}()
		}
		if running == 0 {
			break
		}
		r := <-done
		s.end(r.lane, r.failure == "")
		ended(r)
		results = append(results, r)
	}
	for _, j := range s.waiting {
		results = append(results, result{lane: lane{job: j}, failure: notRun})
	}
	return results
}

// predict returns the results that the jobs would have if each took as long as expected.
func predict(jobs []*job, cores int) (results []result) {
	all := make([]int, cores)
	for i := range all {
		all[i] = i
	}
	s := newSchedule(jobs, all)
	var running []result
	for now := time.Duration(0); ; {
		if l, found := s.next(); found {
			running = append(running, result{lane: l, from: now, to: now + l.expected})
			continue
		}
		if len(running) == 0 {
			return results
		}
		slices.SortStableFunc(running, func(a, b result) int { return cmp.Compare(a.to, b.to) })
		first := running[0]
		running = running[1:]
		now = first.to
		s.end(first.lane, true)
		results = append(results, first)
	}
}
