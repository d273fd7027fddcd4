package drill

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/local"
)

// blackout kills every server at once, so that every terminal must connect again
// while the payments that fell due meanwhile wait.
func blackout(r *run) {
	w := r.workload()
	w.Size.Shards = sized(r, 2, 4) // so that each server has as many terminals as at the peak
	w.Size.Terminals = sized(r, 600, 62_500)
	r.start(w, local.Options{}, 10*time.Second)
	r.sleep(sized(r, time.Second, 3*time.Second))

	from := r.now()
	r.cluster.Kill(r.cluster.Servers()...)
	r.inject("every server is killed")
	r.sleep(sized(r, time.Second, 3*time.Second))
	r.must(r.cluster.Restart(r.cluster.Servers()...))
	after := span{r.now(), r.now() + sized(r, 6*time.Second, 30*time.Second)}
	r.ready()
	r.say("every shard has a leader again")
	r.sleep(after.to - r.now())

	report := r.finish().Report
	r.atMost("failed", float64(r.load.clean.dueIn(span{from, after.to}).failed()), 0)
	r.atMost("late_answers", float64(report.LateAnswers), 0)
	r.figure("recovery_s", r.load.clean.recovery(after, 100*time.Millisecond).Seconds())
}
