package main

import (
	"context"
	"fmt"
	"time"
)

// An expected failure gets so long, and is ended when the run is so old. CI allows a run 90 minutes.
const (
	longestKnown = 8 * time.Minute
	knownUntil   = 70 * time.Minute
)

// A runner runs a job in its lane, and ends it when the context ends.
type runner func(context.Context, lane) result

// runAll returns a result for every job. A failure stops only the jobs that need the one that failed.
func runAll(ctx context.Context, jobs []*job, cores []int, run runner, ended func(result)) (results []result) {
	s := newSchedule(jobs, cores)
	done := make(chan result)
	began := time.Now()
	for {
		for ctx.Err() == nil {
			l, found := s.next(time.Since(began))
			if !found {
				break
			}
			go func() {
				var r result
				if l.kind == known {
					r = runKnown(ctx, l, run)
				} else {
					r = run(ctx, l)
				}
				r.lane = l
				r.to = time.Since(began)
				done <- r
			}()
		}
		if len(s.running) == 0 {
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

// runKnown runs an expected failure, which can neither fail the run nor keep it from ending.
func runKnown(ctx context.Context, l lane, run runner) (r result) {
	allowed := min(longestKnown, knownUntil-l.from)
	if allowed <= 0 {
		return result{remark: "known issue: no verdict: the run has no time left for it"}
	}
	ctx, stop := context.WithTimeout(ctx, allowed)
	defer stop()
	r = run(ctx, l)
	if ctx.Err() != nil {
		r.remark = "known issue: no verdict: it was stopped"
	} else if r.failure != "" {
		r.remark = fmt.Sprint("known issue: no verdict: ", r.failure)
	}
	r.failure = ""
	return r
}
