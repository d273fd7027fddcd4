package drill

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
)

// liars has a third of the terminals lie while one leader after another is killed.
func liars(r *run) {
	w := r.workload()
	w.Liars.Terminals = 1.0 / 3
	r.start(w, localcluster.Options{}, 5*time.Second)

	// The kills go on well past the first vote deadlines, so that some fall due during an election.
	random := rand.New(rand.NewPCG(r.Seed, 0))
	for r.now() < w.Voters.Timeout+sized(r, 5*time.Second, 30*time.Second) {
		r.sleep(time.Second)
		r.killLeader(r.shards()[random.IntN(w.Size.Shards)])
		r.ready()
	}
	r.figure("leaders_killed", float64(r.result.Injected))

	result := r.finish()
	for _, lie := range w.Liars.Lies {
		told := result.Lies[lie.String()]
		if told == 0 {
			r.must(fmt.Errorf("no terminal got to %s", lie))
		}
		r.count(told)
		r.figure("lies_"+lie.String(), float64(told))
	}
	r.promised("decide_overrun_max_ms", ms(result.Report.DecideOverrunMax), 5000)
	r.figure("plain_2pc_messages_per_commit", result.Plain2PCMessagesPerCommit)
	r.atMost("messages_per_commit", result.MessagesPerCommit, 1.1*result.Plain2PCMessagesPerCommit)
}
