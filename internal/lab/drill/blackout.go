package drill

import (
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/server/netpoll"
)

// blackout kills every server at once, so that every terminal must connect again
// while the payments that fell due meanwhile wait.
func blackout(r *run) {
	w := r.workload()
	w.Size.Shards = sized(r, 2, 4) // so that each server has as many terminals as at the peak
	w.Size.Terminals = sized(r, 600, 62_500)
	if r.Full {
		// A part computes two handshakes at a time. Without a third thread its calls and
		// their answers wait behind those, and the history counts that against the servers.
		r.partEnv = []string{"GOMAXPROCS=3"}
	}
	r.start(w, localcluster.Options{}, 10*time.Second)
	r.prober()
	r.sleep(sized(r, time.Second, 3*time.Second))

	terms := r.terms()
	r.cluster.Kill(r.cluster.Servers()...)
	r.inject("every server is killed")
	r.sleep(sized(r, time.Second, 3*time.Second))
	r.must(r.cluster.Restart(r.cluster.Servers()...))
	after := span{r.now(), r.now() + sized(r, 6*time.Second, 30*time.Second)}
	r.stampede(w.Size.Terminals)
	r.sleep(after.to - r.now())
	r.atMost("elections", float64(r.terms()-terms), float64(w.Size.Shards))

	report := r.finish().Report
	r.atMost("failed", float64(r.load.clean.failed()), 0)
	r.figure("late_answers", float64(report.LateAnswers))
	r.figure("unanswered", float64(report.Unanswered))
	r.atMost("recovery_s", r.load.clean.recovery(after, 100*time.Millisecond).Seconds(), sized(r, 10.0, 5))
}

// stampede opens so many handshakes at once, the moment that each door listens. The
// load cannot: its terminals share processors, and so take turns. These all send one
// greeting, made in advance, which costs a door the dearer half of a handshake.
func (r *run) stampede(callers int) {
	ours, theirs := net.Pipe()
	caller := tls.Client(ours, r.prober().config.TLS)
	go func() { _ = caller.Handshake() }() // only its first message is wanted
	greeting := make([]byte, 16<<10)
	n, err := theirs.Read(greeting)
	r.must(errors.Join(err, theirs.Close()))

	doors := r.cluster.Config.ForTerminals()
	var greeted atomic.Int64
	r.each(callers, min(callers, netpoll.MaxFiles()*3/4), func(i int) {
		conn, err := net.DialTimeout("tcp", doors[i%len(doors)], patience)
		for err != nil && r.ctx.Err() == nil {
			time.Sleep(200 * time.Millisecond)
			conn, err = net.DialTimeout("tcp", doors[i%len(doors)], patience)
		}
		if err != nil {
			return
		}
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(time.Second)) // as a client's is, at first
		_, _ = conn.Write(greeting[:n])               // a failure shows when the answer is read
		if _, err := conn.Read(make([]byte, 1)); err == nil {
			greeted.Add(1)
		}
	})
	r.inject("%d callers stampeded, and %d were greeted in time", callers, greeted.Load())
}
