package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/past"
)

func TestAPostingWakesOnlyItsOwnFollower(t *testing.T) {
	t.Parallel()
	s := ageing(t, 2)
	const stranger = 99
	door, owner := s.servers[0], s.oracle.truths[1].Ledger.Account(s.account(1, 2)).Owner
	s.follow(door, stranger, s.feedEnds(), func(bool) {})
	s.runFor(2 * time.Second)

	woken := map[domain.MemberID]bool{}
	for _, member := range []domain.MemberID{0, owner, stranger} {
		s.follow(door, member, s.feedEnds(), func(more bool) { woken[member] = more })
	}
	s.runFor(200 * time.Millisecond)
	if len(woken) > 0 {
		t.Fatalf("before any posting, these were answered: %v", woken)
	}
	before := s.feedEnds()[1]
	s.alice.send(door, s.small(), ignore)
	for end := s.now + time.Second; s.feedEnds()[1] == before && s.now < end && s.failure == nil; {
		s.runFor(time.Millisecond)
	}
	s.runFor(100 * time.Millisecond)
	if len(woken) != 2 || !woken[0] || !woken[owner] {
		t.Fatalf("100 ms after member %d's posting, these were answered: %v", owner, woken)
	}
	s.runFor(time.Second)
	if more, answered := woken[stranger]; more || !answered {
		t.Fatalf("the stranger's wait should have ended with nothing: %v", woken)
	}
}

func TestAFollowerIsWokenByANewLeader(t *testing.T) {
	t.Parallel()
	s := ageing(t, 2)
	door, owner := s.servers[0], s.oracle.truths[1].Ledger.Account(s.account(1, 2)).Owner
	woken := false
	follow := func() {
		woken = false
		s.follow(door, owner, s.feedEnds(), func(more bool) { woken = more })
	}
	follow()
	s.runFor(time.Second)
	s.leaderOf(1).kill()
	s.runFor(3 * time.Second)
	follow()
	s.runFor(200 * time.Millisecond)
	if woken {
		t.Fatal("it was sent to read, with nothing posted")
	}
	s.alice.send(door, s.small(), ignore)
	s.runFor(700 * time.Millisecond)
	if !woken {
		t.Fatal("its posting did not wake it")
	}
}

// Accounts 0 and 1 have postings in every segment, and account 2 has one at each end.
func TestOldPostingsAreFoundWithoutReadingNewerOnes(t *testing.T) {
	t.Parallel()
	s := ageing(t, 1)
	k := &s.oracle.truths[0].Catalogue
	s.alice.send(s.servers[0], s.small(), ignore)
	for k.Sealed.Postings < 1500 {
		if s.now > time.Minute || s.failure != nil {
			t.Fatalf("at %v only %d of %d postings are sealed", s.now, k.Sealed.Postings, s.feedEnds()[0])
		}
		for range 10 {
			s.carol.send(s.servers[0], s.transfer(s.carol, s.account(0, 0), s.account(0, 1)), ignore)
		}
		s.runFor(100 * time.Millisecond)
	}
	s.alice.send(s.servers[0], s.small(), ignore)
	s.runFor(time.Second)
	s.awaitCollection()
	all, rules := s.oracle.payments.postings[0], newHistoryRules(s.oracle)

	// read returns a call's first page from one replica, and how many times a segment was read for it.
	read := func(request *call.Statement) (page *domain.Postings, reads int) {
		s.servers[0].post(func(n *node.Replica) {
			view := n.Raft.View()
			defer view.Close()
			counting := func(g *shard.Segment, read func(*segment.Segment) error) error {
				reads++
				return n.History.Files.Read(g, read)
			}
			reader := past.Reader{Topology: s.topology, Recent: n.Shard.Ledger.Recent(), Rows: view, Segments: history.Lender(counting)}
			for number := range n.Shard.Catalogue.Sealed.Number {
				reader.Sealed = append(reader.Sealed, shard.SegmentOn(view, number+1))
			}
			answer, _ := reader.Answer(call.Call{Request: request}, &call.InHistory{Through: n.Shard.Ledger.LastPosting(request.Account)})
			page, _ = answer.(*domain.Postings)
		})
		s.runFor(100 * time.Millisecond)
		return page, reads
	}
	for what, request := range map[string]*call.Statement{
		"a busy account, long ago":  {OnAccount: call.OnAccount{Account: s.account(0, 1)}, Until: all[300].At, Limit: 1},
		"a quiet account, recently": {OnAccount: call.OnAccount{Account: s.account(0, 2)}, Until: all[1500].At, Limit: 1},
	} {
		page, reads := read(request)
		if page == nil || len(page.Postings) != 1 || reads > 6 {
			t.Fatalf("%s: got %+v after %d reads of segments", what, page, reads)
		}
		rules.checkStatement(request, page, all, 0)
	}

	// From another account's posting there is no chain to follow, so this takes several pages.
	request := &call.Statement{OnAccount: call.OnAccount{Account: s.account(0, 2)}, Cursor: 1500, Until: all[1500].At, Limit: 1}
	for pages := 1; s.failure == nil; pages++ {
		page, reads := read(request)
		if page == nil || reads > 6 || pages == 1 && (len(page.Postings) > 0 || !page.More) {
			t.Fatalf("page %d is %+v, after %d reads of segments", pages, page, reads)
		}
		rules.checkStatement(request, page, all, 0)
		if len(page.Postings) > 0 || !page.More {
			break
		}
		request.Cursor = page.Cursor
	}
}
