package main

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestExpectedFailuresNeitherFailNorOverrunTheRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		jobs := []*job{{step: "test", cores: 1}, {step: "breaks", kind: known, cores: 1}}
		for range 20 {
			jobs = append(jobs, &job{step: "hangs", kind: known, cores: 1})
		}
		results := runAll(t.Context(), jobs, []int{0}, func(ctx context.Context, l lane) (r result) {
			if l.kind != known {
				time.Sleep(knownUntil - 2*longestKnown - time.Minute)
				return r
			}
			if l.step == "hangs" {
				<-ctx.Done()
			}
			return result{failure: "it broke"}
		}, func(result) {})
		if len(results) != len(jobs) || results[len(results)-1].to != knownUntil {
			t.Fatalf("%d jobs ended, the last at %v", len(results), results[len(results)-1].to)
		}
		for _, r := range results[1:] {
			if r.failure != "" || r.took() > longestKnown || !strings.Contains(r.remark, "no verdict") {
				t.Errorf("%s took %v, with the failure %q and the remark %q", r.step, r.took(), r.failure, r.remark)
			}
		}
	})
}
