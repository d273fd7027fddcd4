//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// awayFromBundles runs a command on the cluster's folder as an operator would whose servers are elsewhere: it can write to no bundle.
// One that it makes is then taken to its server.
func (w *world) awayFromBundles(limit time.Duration, args ...string) (string, int) {
	w.editing.Lock()
	defer w.editing.Unlock()
	made, bundles := w.path("new-bundles"), filepath.Join(w.dir, "servers")
	must(os.MkdirAll(made, 0o755))
	out, exit := w.run(within(limit), "unshare", slices.Concat([]string{"--mount", "sh", "-ec", `mount --bind "$1" "$2"; shift 2; exec "$@"`, "-", made, bundles, w.tollgate},
		args, []string{"--dir", w.dir})...)
	entries, err := os.ReadDir(made)
	must(err)
	for _, bundle := range entries {
		must(os.Rename(filepath.Join(made, bundle.Name()), filepath.Join(bundles, bundle.Name())))
	}
	return out, exit
}

var longestVote = regexp.MustCompile(`max_vote_timeout: .*`)

// publishLimit lowers max_vote_timeout by a second. So a server that goes back to an earlier edition gives itself away.
func (s story) publishLimit() {
	limit, file := 5*time.Minute-time.Duration(s.lowered.Load()+1)*time.Second, filepath.Join(s.dir, "cluster.yaml")
	start := s.rec.now()
	s.editing.Lock()
	text, err := os.ReadFile(file)
	must(err)
	must(errors.Join(os.WriteFile(file+".edited", longestVote.ReplaceAll(text, []byte("max_vote_timeout: "+limit.String())), 0o644), os.Rename(file+".edited", file)))
	s.editing.Unlock()
	out, exit := s.awayFromBundles(time.Minute, "publish")
	if exit != 0 {
		err = fmt.Errorf("(exit %d)", exit)
	}
	s.rec.op(Op{Kind: "publish", N: uint64(limit.Milliseconds()), Exit: exit, Text: out}, start, err)
	s.lowered.Add(1)
}

// tryLimit asks for just the longest time to vote, or for a little more, and then cancels.
func (s story) tryLimit() {
	who, t := term(shop, 1), s.transfer(remitter, shopAccount, 1)
	t.VoteLater, t.VoteTimeout = true, 5*time.Minute-time.Duration(s.lowered.Load())*time.Second+oneOf(s.rng, 0, time.Millisecond)
	id := s.as(who).NewID(t)
	id.Anchor = s.hot()
	s.once(s.rng, who, payRequest(id, t, false))
	persist(func() error { return second(s.as(who).Do(patiently(), cancelRequest(id))) })
}

// checkLimits gives a server 5 s after a fault to take a limit that it may have missed.
func (c *checker) checkLimits() {
	publications := slices.DeleteFunc(slices.Clone(c.Ops), func(o Op) bool { return o.Kind != "publish" })
	for _, o := range publications {
		c.expect(166, o.OK || o.Exit > 0 && len(c.faultsIn(Span{o.Start - time.Second, o.End})) > 0, "%v", o)
	}
	for _, e := range c.events {
		asked := uint64(e.Request.GetPay().GetTerms().GetVoteTimeoutMs())
		if asked < 60_000 || e.Response == nil {
			continue
		}
		if e.code() == pb.Code_CODE_TOO_LARGE {
			c.expect(166, asked > 300_000 || slices.ContainsFunc(publications, func(o Op) bool { return o.N < asked && o.Start < e.Got }), "no such limit had been published: %v", e)
		}
		forbidden := slices.ContainsFunc(publications, func(o Op) bool {
			from := o.End
			for _, f := range c.Faults {
				if overlap(Span{o.Start, from}, Span{f.Start, f.Whole}) && !f.has("grow", "add", "spread", "move", "remove") {
					from = max(from, f.Whole+5*time.Second)
				}
			}
			return o.OK && o.N < asked && from < c.payment(idIn(e.Request)).sent
		})
		if forbidden && !passing(e.code()) {
			c.expect(166, e.Response.GetPayment().GetState() != pending, "a lower limit had been published: %v", e)
		}
	}
}

const repairAfter = 6 * time.Second

var repairer = terminal{Number: 1<<32 - 1}

// playRepair loses a server and its disk, and waits for the cluster to mend itself. Then it kills another of the same shard, which must go on.
func (w *world) playRepair() {
	time.Sleep(12 * time.Second)
	var shard, lost uint32
	var others []uint32
	w.strike("lost-server", func(e *episode) {
		shard = e.rng.Uint32N(uint32(e.shards()))
		lost = e.leader(shard)
		others = slices.DeleteFunc(e.ofShard(shard), func(n uint32) bool { return n == lost })
		e.awaitRepair(lost)
		must(os.RemoveAll(e.data(lost)))
		e.awaitRepair(oneOf(e.rng, others...))
	})
	time.Sleep(5 * time.Second)
}

// awaitRepair kills a server, and records when every shard is whole without it, and with a replica in each site.
func (e *episode) awaitRepair(n uint32) {
	start := e.rec.now()
	e.Doors, e.dead[n] = append(e.Doors, n), true
	e.say("%d", n)
	e.signal(n, syscall.SIGKILL)
	time.Sleep(repairAfter)
	var err error
	persist(func() error {
		err = nil
		if out, exit := e.command(10*time.Second, "status", "--whole", "--timeout", "2s", "--cluster", e.dir); exit != 0 {
			err = errors.New(out)
		}
		return err
	})
	if out, exit := e.awayFromBundles(time.Minute, "publish"); exit != 0 { // it brings the folder's seats up to date
		err = errors.Join(err, errors.New(out))
	}
	e.readLayout()
	l := e.layout.Load()
	for shard, servers := range l.replicas {
		sites := map[uint32]bool{}
		for _, m := range servers {
			sites[siteOf(m)] = true
		}
		if len(sites) < int(replicas) || slices.Contains(servers, n) || slices.Contains(l.witnesses[shard], n) {
			err = errors.Join(err, fmt.Errorf("shard %d is on %v, and its witnesses on %v", shard, servers, l.witnesses[shard]))
		}
	}
	e.rec.op(Op{Kind: "repair", N: uint64(n)}, start, err)
}

// checkRepairs finds each repair in the record of acts, and none before its time.
func (c *checker) checkRepairs() {
	var due []Span
	for _, o := range c.Ops {
		if o.Kind == "repair" {
			span := Span{o.Start + repairAfter - time.Second, o.End} // a server was last heard a little before it was killed
			due = append(due, span)
			c.expect(167, o.OK, "%v", o)
			c.expect(167, slices.ContainsFunc(c.Acts, func(a client.Act) bool { return a.Caller == repairer && overlap(span, c.timeOf(a)) }), "no act is on record for %v", o)
		}
	}
	for _, a := range c.Acts {
		if a.Caller == repairer {
			c.expect(167, overlapsAny(c.timeOf(a), due), "nothing had been down for long enough: %+v", a)
		}
	}
}

func (c *checker) timeOf(a client.Act) Span { return Span{a.At.Sub(c.Began), a.At.Sub(c.Began)} }
