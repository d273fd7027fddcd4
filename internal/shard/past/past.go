// Package past answers the calls that a shard leaves to history: statements, feeds, and
// calls about old payments and acts. It reads one applied state and the segments that this names,
// and changes nothing. So any replica can do it, on any goroutine, even a deposed or a lagging one.
package past

import (
	"errors"
	"fmt"
	"sort"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// ErrBehind means that this replica has yet to apply or save what the answer needs.
var ErrBehind = errors.New("this replica has not come so far yet")

// Segments reads sealed segments. An error means that the answer is not known, and never that there is none.
type Segments interface {
	// Payment returns the row of the payment whose id has this key, or of the act that has it, or nil.
	Payment(g *shard.Segment, key []byte) ([]byte, error)
	Posting(g *shard.Segment, number uint64) (domain.Posting, error)
	// Postings visits those that follow a number and are a member's, or anyone's if that is zero, until visit returns false.
	Postings(g *shard.Segment, owner domain.MemberID, after uint64, visit func(domain.Posting) bool) error
	// Referenced is Postings for a segment of version 2 or later, but leaves out nearly all that lack a reference.
	Referenced(g *shard.Segment, owner domain.MemberID, reference string, after uint64, visit func(domain.Posting) bool) error
	// LastBefore returns the number of an account's last posting that is dated before a time, or zero.
	LastBefore(g *shard.Segment, account domain.AccountID, t domain.WallTime) (uint64, error)
}

// A Reader serves one call.
type Reader struct {
	Shard    domain.ShardID
	Topology *domain.Topology
	Lineage  shard.Lineage
	// Recent must have been taken before Rows, which must not change while they are read.
	Recent ledger.Recent
	Rows   rows.Disk
	// Catalogue, if set, is the one in Rows, and saves reading it again.
	Catalogue *shard.Catalogue
	// Sealed lists the segments, from the first: at least those that Rows has as sealed.
	Sealed   []shard.Segment
	Segments Segments
	// Undeleted is how many of the last that are sealed are read from Rows, which still has them. A replica writes its files in its turn.
	Undeleted uint64
	// Hurried is set if segments are slow to read. Once it reports true, a page ends with what it has.
	Hurried func() bool

	catalogue *shard.Catalogue
	lastFile  shard.Segment // the last that is read from Segments
	page      ledger.Page   // the last that was read
	rowsRead  int
}

// Answer returns the answer to a call that the shard has permitted.
func (r *Reader) Answer(c call.Call, h *call.InHistory) (call.Answer, error) {
	r.catalogue = r.Catalogue
	if r.catalogue == nil {
		r.catalogue = shard.CatalogueOf(r.Rows)
	}
	if uint64(len(r.Sealed)) < r.catalogue.Sealed.Number || r.Recent.Count < h.Through {
		return nil, ErrBehind
	}
	r.Sealed = r.Sealed[:r.catalogue.Sealed.Number]
	r.lastFile = shard.Segment{}
	if files := r.catalogue.Sealed.Number - r.Undeleted; files > 0 {
		r.lastFile = r.Sealed[files-1]
	}
	switch request := c.Request.(type) {
	case *call.Statement:
		return r.statement(request, h.Through, h.Life)
	case *call.Feed:
		return r.feed(c.Caller.Member(), request, h.Through, h.Life)
	case *call.ListActs:
		after, _ := request.Place(h.Life) // the leader has checked its life
		return r.acts(max(after, r.Lineage.Birth().Acts[call.ByMembers]), h.Acts, h.Life)
	}
	about := call.PaymentOf(c.Request)
	if about == nil {
		return nil, fmt.Errorf("history has no answer to a %T", c.Request)
	}
	id := *about
	record, err := r.record(id)
	if err != nil {
		return nil, err
	}
	if record != nil {
		answer := answerFrom(record.Payment(r.Topology), c, id)
		if problem, ok := answer.(*domain.Problem); ok && problem.Reason == domain.NotFound && id.Time >= r.catalogue.Floor {
			return nil, ErrBehind // as for an absent id, or a stranger would learn that this one exists
		}
		if p, ok := answer.(*domain.Payment); ok && p.Detail != nil && h.Uncounted {
			p.Detail.FromVersion1 = true
		}
		return answer, nil
	}
	absent := commit.Expired(id).Payment(r.Topology)
	if r.catalogue.Gaps.Has(id.Time) && absent.CheckReader(c.Caller, id) == nil {
		return domain.Refuse(domain.Lost, "payment %s is from a time that a restore lost: it is not in today's balances, "+
			"but may have committed before, so settle it with the operator", id).InDoubt(), nil
	}
	return answerFrom(absent, c, id), nil
}

// acts returns a page of the members' acts, of which there are count.
func (r *Reader) acts(after, count uint64, life domain.Generation) (call.Answer, error) {
	page, size := &call.Acts{Count: count}, 0
	for number := after + 1; number <= count && shard.HasRoom(page, size); number++ {
		value, err := r.actRow(number)
		if err != nil {
			return nil, err
		}
		if value == nil {
			break
		}
		var act call.Act
		rows.Decode(shard.MemberActKey(number), value, &act)
		page.Acts = append(page.Acts, act)
		size += len(value)
		if r.hurried() {
			break
		}
	}
	if len(page.Acts) == 0 {
		return nil, ErrBehind
	}
	page.EndIn(life, after)
	return page, nil
}

// actRow returns nil if this replica has yet to save the act.
func (r *Reader) actRow(number uint64) ([]byte, error) {
	if number > r.lastFile.Acts {
		return r.Rows.Get(shard.MemberActKey(number)), nil
	}
	i := sort.Search(len(r.Sealed), func(i int) bool { return r.Sealed[i].Acts >= number })
	return r.Segments.Payment(&r.Sealed[i], shard.SealedActKey(number))
}

func answerFrom(p *commit.Payment, c call.Call, asked domain.PaymentID) call.Answer {
	problem := p.CheckReader(c.Caller, asked)
	answer := p.View()
	switch request := c.Request.(type) {
	case *call.Pay:
		problem = p.CheckRepeat(&request.Terms, version.This.Newest)
	case *call.Vote:
		if problem == nil {
			problem = p.CheckVote(c.Caller, request)
		}
	case *call.Status:
		problem = p.CheckStatus(c.Caller, asked, request.Via)
		if request.Detail {
			answer.Detail = p.Detail(nil) // it awaits no shard
		}
	}
	if problem != nil {
		return problem
	}
	return commit.Told(answer)
}

// record returns a payment's record, or nil if there is none and never will be.
//
// Invariant (atomicity): that is said only from one state whose floor is above the id, and whose
// open payments, rows and segments all lack it. Otherwise: a reader finds it not yet in the
// segments; it is sealed and its row deleted; and the reader finds it no longer in the rows.
func (r *Reader) record(id domain.PaymentID) (*commit.Record, error) {
	k, key := r.catalogue, id.AppendKey(nil)
	home := 1 + uint64(sort.Search(len(r.Sealed), func(i int) bool { return r.Sealed[i].Below > id.Time }))
	for _, number := range shard.Places(home, k.Begun.Number+1) {
		var value []byte
		var err error
		switch {
		case number > r.lastFile.Number && number == home:
			value = r.Rows.Get(append(rows.Settled.Key(), key...))
		case number > r.lastFile.Number:
			value = r.Rows.Get(append(rows.Late.Key(number), key...))
		case r.Sealed[number-1].Tally.Earliest <= id.Time:
			value, err = r.Segments.Payment(&r.Sealed[number-1], key)
		}
		if err != nil {
			return nil, err
		}
		if value != nil {
			return decode(key, value), nil
		}
	}
	if id.Time >= k.Floor || r.Rows.Get(append(rows.Open.Key(), key...)) != nil {
		return nil, ErrBehind
	}
	return nil, nil
}

func decode(key, value []byte) *commit.Record {
	record := new(commit.Record)
	rows.Decode(key, value, record)
	return record
}
