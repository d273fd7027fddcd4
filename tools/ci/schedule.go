package main

import (
	"cmp"
	"slices"
	"time"
)

// mostWriters is how many clusters and builds may write at once while tests keep time. See journal/sharing-the-disk.md.
const mostWriters = 5

// A schedule decides which job starts next, and on which cores. It knows nothing of clocks or processes.
type schedule struct {
	all     int
	waiting []*job // the most urgent first
	passed  map[*job]bool

	// Invariant (disk): the writers of these add up to at most mostWriters.
	running []lane

	// Invariant (lanes): each core is either here or in one running job's lane.
	free []int
}

// A lane is a running job and its cores.
type lane struct {
	*job
	cpus []int
	from time.Duration // since the run began
}

func (l lane) due() time.Duration { return l.from + l.expected }

// room is an amount of the two things that jobs wait for.
type room struct{ cores, writers int }

func (r room) has(wanted room) bool { return wanted.cores <= r.cores && wanted.writers <= r.writers }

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
	return &schedule{all: len(cores), waiting: waiting, passed: map[*job]bool{}, free: slices.Clone(cores)}
}

// next starts the most urgent job that is ready and fits. One may pass the first that does not fit only if it is not
// expected to delay that one: otherwise narrow jobs would keep a wide one out until the end.
func (s *schedule) next(now time.Duration) (_ lane, found bool) {
	var first *reservation
	for i, j := range s.waiting {
		if !s.ready(j) {
			continue
		}
		wanted := room{min(j.cores, s.all), j.writers}
		if !s.room().has(wanted) {
			if first == nil {
				first = s.reserve(wanted)
			}
			continue
		}
		if first != nil && now+j.expected > first.at && !first.spare.has(wanted) {
			continue
		}
		s.waiting = slices.Delete(s.waiting, i, i+1)
		if j.grows && len(s.waiting) == 0 {
			wanted.cores = len(s.free)
		}
		l := lane{j, s.take(wanted.cores), now}
		s.running = append(s.running, l)
		return l, true
	}
	return lane{}, false
}

// ready reports that a job waits for nothing but room.
func (s *schedule) ready(j *job) bool {
	goesBefore := func(other *job) bool { return j.kind.follows(other.kind) }
	startsBefore := func(other *job) bool { return j.last && !other.last && other.kind == timed }
	switch {
	case slices.ContainsFunc(j.needs, func(needed *job) bool { return !s.passed[needed] }):
		return false
	case slices.ContainsFunc(s.running, func(l lane) bool { return goesBefore(l.job) || j.holds != "" && j.holds == l.holds }):
		return false
	}
	return !slices.ContainsFunc(s.waiting, func(other *job) bool { return (goesBefore(other) || startsBefore(other)) && s.possible(other) })
}

func (s *schedule) room() room {
	r := room{len(s.free), mostWriters}
	for _, l := range s.running {
		r.writers -= l.writers
	}
	return r
}

// A reservation is when a job is expected to fit, and the room that it will leave then.
// On a slow host that time passes, and from then on only the spare room is given away.
type reservation struct {
	at    time.Duration
	spare room
}

func (s *schedule) reserve(wanted room) *reservation {
	then := s.room()
	var at time.Duration
	for _, l := range s.soonestFirst() {
		if then.has(wanted) {
			break
		}
		at = l.due()
		then.cores += len(l.cpus)
		then.writers += l.writers
	}
	return &reservation{at, room{then.cores - wanted.cores, then.writers - wanted.writers}}
}

func (s *schedule) soonestFirst() []lane {
	return slices.SortedStableFunc(slices.Values(s.running), func(a, b lane) int { return cmp.Compare(a.due(), b.due()) })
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
	s.running = slices.DeleteFunc(s.running, func(other lane) bool { return other.job == l.job })
	s.free = append(s.free, l.cpus...)
	slices.Sort(s.free)
}

// predict returns the results that the jobs would have if each took as long as expected.
func predict(jobs []*job, cores int) (results []result) {
	all := make([]int, cores)
	for i := range all {
		all[i] = i
	}
	s := newSchedule(jobs, all)
	for now := time.Duration(0); ; {
		if _, found := s.next(now); found {
			continue
		}
		if len(s.running) == 0 {
			return results
		}
		first := s.soonestFirst()[0]
		now = first.due()
		s.end(first, true)
		results = append(results, result{lane: first, to: now})
	}
}
