package sim

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/past"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// collectWithin is how long a quiet replica may take over each segment that it has yet to write.
const collectWithin = 3 * time.Second

// slowPage is how long the archive must have taken before a page of a statement may end early.
const slowPage = 500 * time.Millisecond

// A heardTime is the last that any door gave a terminal.
type heardTime struct {
	time domain.IDTime
	at   time.Duration
}

// idTime is what a client would put in a new id.
func (w *world) idTime() domain.IDTime { return w.heard.time.Add(w.now - w.heard.at) }

// seals reports whether the window is short enough for anything to fall below the floor.
func (w *world) seals() bool { return w.limits.Window < time.Minute }

// readHistory asks about a payment of any age, or for a page of postings from anywhere.
func (l *load) readHistory() {
	t, known := pick(l.world, l.operator, l.prober, l.anyone()), l.oracle.payments.all
	account := pick(l.world, l.accounts...)
	home := l.topology.ShardOfAccount(account)
	postings := l.oracle.payments.postings[home]
	from, limit := pick(l.world, postings...), pick(l.world, 1, 7, 300)
	var request call.Request = &call.Feed{OnShard: call.OnShard{To: home}, Cursor: from.Number, Limit: limit, ParentsCursor: math.MaxUint32}
	switch l.rand.IntN(6) {
	case 0:
		request = &call.Statement{OnAccount: call.OnAccount{Account: from.Account}, Cursor: pick(l.world, 0, from.Number), Limit: limit}
	case 3:
		search := domain.Search{Reference: pick(l.world, "", l.orderNumber()), From: pick(l.world, 0, from.At), Until: pick(l.world, 0, pick(l.world, postings...).At)}
		if search.Reference != "" {
			request = &call.Feed{OnShard: call.OnShard{To: home}, Cursor: pick(l.world, 0, from.Number), Limit: limit, ParentsCursor: math.MaxUint32, Search: search}
		}
	case 4:
		dates := []domain.WallTime{pick(l.world, 0, pick(l.world, postings...).At), pick(l.world, postings...).At + 1}
		l.readRange(t, call.Statement{OnAccount: call.OnAccount{Account: from.Account}, From: slices.Min(dates), Until: slices.Max(dates), Limit: limit})
		return
	case 5:
		cursors := l.feedEnds()
		cursors[home] = pick(l.world, cursors[home], from.Number)
		l.follow(pick(l.world, l.hosts...), t.id.Member(), cursors, func(bool) {})
		return
	case 1, 2:
		if len(known) > 0 {
			request = &call.Status{ID: pick(l.world, known...).id, Detail: l.chance(0.5)}
		}
	}
	t.send(pick(l.world, l.hosts...), request, ignore)
}

// readRange follows a statement's cursors, each at any door, to its end or for a few pages with postings.
func (l *load) readRange(t *terminal, request call.Statement) {
	t.send(pick(l.world, l.hosts...), &request, func(answer call.Answer) {
		if page, ok := answer.(*domain.Postings); ok && page.More && (len(page.Postings) == 0 || l.chance(0.5)) {
			next := request
			next.Cursor = page.Cursor
			l.readRange(t, next)
		}
	})
}

// follow has a door wait for a member's postings. It may skip only those of others, and must not wait for long.
func (w *world) follow(door *server, member domain.MemberID, from []uint64, then func(more bool)) {
	p := door.door()
	if p == nil {
		return
	}
	p.whenAwake(func() {
		cursors, pauses, ended := slices.Clone(from[:min(len(from), p.topology.Shards())]), p.pauses, false
		end := func(more bool) {
			if p.world != w {
				return // as in submit
			}
			if ended {
				w.fail("answers", "%v ended a wait for postings twice", door)
			}
			ended = true
			for home, cursor := range cursors {
				for _, skipped := range w.oracle.payments.postings[home][from[home]:cursor] {
					w.counts["postings skipped for a follower"]++
					if member == 0 || skipped.Owner == member {
						w.fail("history", "%v moved member %d's cursors from %v to %v, past %+v", door, member, from, cursors, skipped)
					}
				}
			}
			then(more)
		}
		if unread := p.core.Router.AwaitPostings(member, cursors, 0, end); len(unread) > 0 {
			end(true)
		}
		p.after(answerWithin, func() {
			if !ended && p.pauses == pauses {
				w.fail("termination", "%v kept a follower waiting for %v", door, answerWithin)
			}
		})
	})
}

// feedEnds returns the number of each shard's last posting.
func (w *world) feedEnds() (ends []uint64) {
	for _, postings := range w.oracle.payments.postings {
		ends = append(ends, uint64(len(postings)))
	}
	return ends
}

// historyRules check that nothing changes, or goes missing, by growing old.
type historyRules struct {
	*oracle
	sealed   []shard.Segment // each shard's last
	archived []uint64
}

func newHistoryRules(o *oracle) historyRules {
	return historyRules{o, make([]shard.Segment, o.world.shards), make([]uint64, o.world.shards)}
}

// checkpoint saves what an entry has done. The truth keeps its sealed rows, but leaves them out of its sum.
func (r *historyRules) checkpoint(t *truth) {
	k := &t.Catalogue
	t.Checkpoint(frozenRows{t, r.world, shard.RowsBetween(shard.Segment{}, k.Begun).All()})
	if last := r.sealed[t.Self]; k.Sealed.Number > last.Number {
		r.world.counts["segments sealed"]++
		sealed := shard.RowsBetween(last, k.Sealed)
		for key, value := range t.rows.Memory {
			if slices.ContainsFunc(sealed.All(), func(its rows.Range) bool { return its.Has([]byte(key)) }) {
				t.rows.sum -= sumOf([]byte(key), value)
			}
			if sealed.Late.Has([]byte(key)) {
				r.world.counts["payments sealed far from their time"]++
			}
		}
		r.sealed[t.Self] = k.Sealed
	}
	if k.Archived > r.archived[t.Self] {
		r.archived[t.Self] = k.Archived
		r.checkArchived(t, k.Archived)
	}
}

// frozenRows fails a write to the rows of a segment that has been begun.
type frozenRows struct {
	truth  *truth
	world  *world
	frozen []rows.Range
}

func (f frozenRows) Set(key, value []byte) {
	if !bytes.Equal(f.truth.rows.Get(key), value) {
		f.check(key)
	}
	f.truth.rows.Set(key, value)
}

func (f frozenRows) Delete(key []byte) {
	f.check(key)
	f.truth.rows.Delete(key)
}

func (f frozenRows) check(key []byte) {
	if slices.ContainsFunc(f.frozen, func(r rows.Range) bool { return r.Has(key) }) {
		f.world.fail("history", "shard %d changes the row %q, whose segment has been begun", f.truth.Self, key)
	}
}

// sent judges a page of postings. It must leave none out, and be no older than the question.
func (r *historyRules) sent(a *attempt) func(call.Answer) {
	home := a.Request.Shard(r.world.topology)
	before, asked := r.payments.postings[home], r.world.now
	return func(answer call.Answer) {
		page, ok := answer.(*domain.Postings)
		if !ok {
			return
		}
		r.world.counts["pages of postings checked"]++
		switch request := a.Request.(type) {
		case *call.Feed:
			r.checkFeed(a.Caller, request, page, uint64(len(before)))
		case *call.Statement:
			r.checkStatement(request, page, before, r.world.now-asked)
		}
	}
}

func (r *historyRules) checkFeed(caller domain.TerminalID, request *call.Feed, page *domain.Postings, before uint64) {
	var want []domain.Posting
	for _, p := range r.payments.postings[request.To][request.Cursor:page.Cursor] {
		made := p.Number > r.truths[request.To].Lineage().Birth().Postings
		if made && sought(request.Search, p) && (caller.Operator() || r.ofAccount(p.Account).Ledger.Account(p.Account).Owner == caller.Member()) {
			want = append(want, p)
		}
	}
	if !slices.Equal(page.Postings, want) || !page.More && page.Cursor < before || page.More && page.Cursor == request.Cursor {
		r.world.fail("history", "%v asked for %+v when there were %d postings, and got %+v where %+v is right", caller, request, before, page, want)
	}
}

// checkStatement wants exactly the account's postings that are in the range of dates, from the request's cursor down to the page's.
func (r *historyRules) checkStatement(request *call.Statement, page *domain.Postings, before []domain.Posting, took time.Duration) {
	home := r.ofAccount(request.Account)
	all, top := r.payments.postings[home.Self], request.Cursor
	if top == 0 { // it is no older than the question
		top = uint64(len(before))
		if len(page.Postings) > 0 {
			top = max(top, page.Postings[0].Number)
		}
	}
	wanted := func(p domain.Posting) bool {
		return p.Account == request.Account && (request.From == 0 || p.At >= request.From) && (request.Until == 0 || p.At < request.Until)
	}
	var want []domain.Posting
	for _, p := range slices.Backward(all[min(page.Cursor, top):top]) {
		if wanted(p) {
			want = append(want, p)
		}
	}
	advances := request.Cursor == 0 || page.Cursor < request.Cursor
	if !slices.Equal(page.Postings, want) || len(want) > request.Limit || !advances || page.More != (page.Cursor != 0) {
		r.world.fail("history", "%+v is %+v, where %+v is right", request, page, want)
		return
	}
	if !page.More {
		return
	}

	// Only a search for the next posting that is in the range, or a slow archive, can end a page early.
	if len(want) == 0 {
		r.world.counts["pages spent seeking"]++
		if request.From == 0 && request.Until == 0 {
			r.world.fail("history", "%+v has nothing to search for, and is %+v", request, page)
		}
		return
	}
	next := want[len(want)-1].Previous
	searched := next != 0 && !wanted(all[next-1])
	if maker := home.Lineage().Maker(home.Self, want[0].Number); maker != page.Shard && !home.Unborn() {
		r.world.fail("history", "%+v should name shard %d, and is %+v", request, maker, page)
	}
	short := len(want) < request.Limit && home.Lineage().Maker(home.Self, next) == page.Shard && !(r.world.archives && took >= slowPage)
	if !searched && (page.Cursor != next || short) {
		r.world.fail("history", "%+v should be full, and go on at posting %d, and is %+v", request, next, page)
	}
}

// awaitCollection checks that every replica of a quiet cluster deletes the rows that are sealed.
func (l *load) awaitCollection() {
	for _, s := range l.servers {
		sealed, collected := l.oracle.listed[s.shard].Catalogue.Sealed.Number, uint64(0)
		for collected < sealed && l.failure == nil {
			before := collected
			moved := l.poll(collectWithin, func() bool {
				s.post(func(n *node.Replica) { collected = store.Collected(n.Raft.Store.State) })
				return collected > before
			})
			if !moved {
				l.fail("progress", "%v has deleted the rows of only %d of %d sealed segments: %+v", s, collected, sealed, s.status())
			}
		}
	}
}

// soundLender lends each segment from the replica's own file or, once copies have decayed, from the first place that has a sound one.
// A caller's read finds that place by itself, but a History's Lender reads once, and remembers only the last place that failed.
func (r *historyRules) soundLender(n *node.Replica) history.Lender {
	usual, sources := n.History.Lender(), n.History.Sources()
	if r.world.counts["archived copies that decayed"] == 0 {
		return usual
	}
	chosen := map[uint64]history.Lender{}
	choose := func(g *shard.Segment) history.Lender {
		if sources.Here().Read(g, func(*segment.Segment) error { return nil }) == nil {
			return usual
		}
		places, _ := sources.Places(g.Number) // if that fails, so does the usual lender
		for _, place := range places {
			if there := sources.In(place); there.Read(g, (*segment.Segment).Verify) == nil {
				return there
			}
		}
		return usual
	}
	return func(g *shard.Segment, read func(*segment.Segment) error) error {
		if chosen[g.Number] == nil {
			chosen[g.Number] = choose(g)
		}
		return chosen[g.Number].Read(g, read)
	}
}

// readThrough has one replica, by itself, give every posting and the outcome of every old payment.
func (r *historyRules) readThrough(n *node.Replica) {
	home := n.ShardID
	reader := past.Reader{Shard: home, Topology: r.world.topology, Lineage: n.Shard.Lineage(), Recent: n.Shard.Ledger.Recent(), Segments: r.soundLender(n)}
	view := n.Raft.View()
	defer view.Close()
	reader.Rows = view
	reader.Undeleted = history.Undeleted(view, shard.CatalogueOf(view))
	for number := range n.Shard.Catalogue.Sealed.Number {
		reader.Sealed = append(reader.Sealed, shard.SegmentOn(view, number+1))
	}
	operator, through := domain.Terminal(0, 1), &call.InHistory{Through: reader.Recent.Count}
	ask := func(request call.Request) call.Answer {
		answer, err := reader.Answer(call.Call{Caller: operator, Request: request}, through)
		if err != nil && !r.world.servers[n.ID-1].corrupted {
			r.world.fail("history", "replica %d cannot answer %s: %v", n.ID, describe(request), err)
		}
		return answer
	}
	for feed := (&call.Feed{OnShard: call.OnShard{To: home}, Limit: 500}); feed.Cursor < through.Through; {
		page, ok := ask(feed).(*domain.Postings)
		if !ok {
			break
		}
		r.checkFeed(operator, feed, page, through.Through)
		feed.Cursor = page.Cursor
	}
	for _, p := range r.payments.all {
		if r.ofAccount(p.id.Anchor).Self != home || !n.Shard.Coordinator.InHistory(p.id) {
			continue
		}
		answer := ask(&call.Status{ID: p.id})
		if said, ok := answer.(*domain.Payment); ok && said.State.Final() {
			r.world.counts["old outcomes read back"]++
			r.payments.told(said)
		} else if answer != nil {
			r.world.fail("durability", "replica %d has no outcome for %v, and says %+v", n.ID, p.id, answer)
		}
	}
}

func sought(s domain.Search, p domain.Posting) bool {
	return s.Reference == "" || p.Remittance.Purpose().Reference == s.Reference && (s.From == 0 || p.At >= s.From) && (s.Until == 0 || p.At < s.Until)
}
