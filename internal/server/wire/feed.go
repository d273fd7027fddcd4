package wire

import (
	"encoding/base64"
	"encoding/binary"
	"math"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A cursor is a list of numbers: one of these kinds, the shard that comes first, and each shard's place.
// A place is doubled, and one is added if the shard is behind.
const (
	feedCursor   = 1
	periodCursor = 2 // which goes on with the period, and each shard's end
	// This kind is followed by a member, and then by a cursor of another kind. Doors give it from version 4.
	membersCursor = 3
)

// A Feed asks for a page of every shard's postings. It never reaches the backend itself.
type Feed struct {
	call.Feed
	Wait bool
	// Terms is nil unless the caller asked for them. The door fills it in before Merge.
	Terms   map[domain.PaymentID]*domain.Terms
	first   int      // the shard whose postings come first; it rotates, so that none starves
	Cursors []uint64 // by shard
	// behind says, by shard, whether it had more than the last page could take.
	behind []bool
	// Unless it is zero, only this period's postings are given, and each shard is read only as far as its end.
	period domain.Period
	ends   []uint64
	// Idle says that the caller asked to wait, and has read the whole period.
	Idle bool
	// tooWide says that the cursor has more shards than this server knows. Only the shards can tell whether it has missed a split, or a restore has undone one.
	tooWide bool

	// reader, if set, is the member whose postings were read as far as the cursor. Another's have been passed over.
	reader *domain.MemberID

	sharding domain.Sharding
}

// A feedPage is the answer to a Feed.
type feedPage struct {
	domain.Done
	page *pb.PostingPage
}

func feedIn(in *pb.FeedRequest, t *domain.Topology) (call.Request, *domain.Problem) {
	shards := t.Shards()
	f := &Feed{sharding: t.Sharding(), Feed: call.Feed{Limit: int(min(in.Limit, domain.MaxFeedPage))}, Wait: in.Wait, Cursors: make([]uint64, shards), behind: make([]bool, shards)}
	if f.Limit == 0 {
		f.Limit = domain.MaxPage
	}
	if in.Terms {
		f.Terms = map[domain.PaymentID]*domain.Terms{}
		f.Limit = min(f.Limit, domain.MaxPage)
	}
	f.Search = domain.Search{Reference: in.Reference, From: dateIn(in.FromUs), Until: dateIn(in.UntilUs)}
	if p := checkDates(in.FromUs, in.UntilUs); p != nil {
		return nil, p
	}
	if in.Reference == "" && f.Search != (domain.Search{}) {
		return nil, domain.Refuse(domain.Malformed, "a feed takes dates only with a reference: give one, or read a statement")
	}
	if in.Cursor == "" {
		return f, nil
	}
	b, err := base64.RawURLEncoding.DecodeString(in.Cursor)
	var numbers []uint64
	for err == nil && len(b) > 0 && len(numbers) < 2*domain.Buckets+5 {
		number, size := binary.Uvarint(b)
		if size <= 0 {
			break
		}
		numbers = append(numbers, number)
		b = b[size:]
	}
	if len(numbers) > 2 && numbers[0] == membersCursor && numbers[1] <= math.MaxUint32 {
		f.reader = new(domain.MemberID(numbers[1]))
		numbers = numbers[2:]
	}
	// A cursor from before a split lacks the later shards. Each is read from its birth, and has nothing of a period that was settled by then.
	ofPeriod := len(numbers)%2 == 1 && numbers[0] == periodCursor
	had := len(numbers) - 2
	if ofPeriod {
		had /= 2
	}
	if len(b) > 0 || had < f.sharding.Founded || !ofPeriod && numbers[0] != feedCursor || numbers[1] >= uint64(had) {
		return nil, badCursor()
	}
	for shard, number := range numbers[2 : min(had, shards)+2] {
		f.Cursors[shard] = number / 2
		f.behind[shard] = number%2 == 1
	}
	if had > shards {
		f.tooWide = true
		f.Wait = false
		return f, nil
	}
	f.first = int(numbers[1])
	if ofPeriod {
		f.period = domain.Period(numbers[had+2])
		f.ends = append(numbers[had+3:], make([]uint64, shards-had)...)
		f.Idle = f.Wait
		for shard := range shards {
			f.Idle = f.Idle && f.Ended(shard)
		}
		f.Wait = false // nothing more will come
	}
	return f, nil
}

// ReadBy refuses another member's cursor. If every door would understand that, the next cursor is marked as this member's.
// A settlement's cursors name no member, and nor do those from before version 4.
func (f *Feed) ReadBy(member domain.MemberID, mark bool) *domain.Problem {
	if f.reader != nil && *f.reader != member {
		return domain.Refuse(domain.Malformed, "this cursor is of another member's feed, and would pass over your postings: send your own last page's, or none to begin again")
	}
	if mark {
		f.reader = &member
	}
	return nil
}

func badCursor() *domain.Problem {
	return domain.Refuse(domain.Malformed, "this is not a cursor of this call and cluster: send the last page's unchanged, or none to begin again")
}

func unheardSplit() *domain.Problem {
	return domain.Refuse(domain.Unavailable, "this cursor is from after a split that this server has yet to hear of: ask again or, if the cluster has been restored, begin again with none")
}

func (f *Feed) cursor() string {
	numbers := []uint64{feedCursor, uint64(f.first)}
	for shard, place := range f.Cursors {
		number := 2 * place
		if f.behind[shard] {
			number++
		}
		numbers = append(numbers, number)
	}
	if f.period != 0 {
		numbers[0] = periodCursor
		numbers = slices.Concat(numbers, []uint64{uint64(f.period)}, f.ends)
	}
	if f.reader != nil {
		numbers = slices.Concat([]uint64{membersCursor, uint64(*f.reader)}, numbers)
	}
	var b []byte
	for _, number := range numbers {
		b = binary.AppendUvarint(b, number)
	}
	return base64.RawURLEncoding.EncodeToString(b)
}

// Ended reports whether a shard has no more of the period that is being read.
func (f *Feed) Ended(shard int) bool { return f.period != 0 && f.Cursors[shard] >= f.ends[shard] }

// Part returns what to ask of one shard, of those that are asked. If any are behind, they share the page, and each of the others
// is asked for one posting. Otherwise a member with one busy account would get only one shard's share of every page.
func (f *Feed) Part(shard domain.ShardID, asked []domain.ShardID) call.Request {
	behind := 0
	for _, other := range asked {
		if f.behind[other] {
			behind++
		}
	}
	limit := 1
	if behind == 0 {
		limit = f.Limit / len(asked)
	} else if f.behind[shard] {
		limit = (f.Limit - (len(asked) - behind)) / behind
	}
	part := &call.Feed{OnShard: call.OnShard{To: shard, Among: len(f.Cursors)}, Cursor: f.Cursors[shard], Limit: max(limit, 1), Search: f.Search}
	if int(shard) >= f.sharding.Founded {
		part.ParentsCursor = f.Cursors[f.sharding.ParentOf(shard)]
	}
	return part
}

// Unmoved returns the answer of a shard that has nothing to read.
func (f *Feed) Unmoved(shard domain.ShardID) call.Answer {
	return &domain.Postings{Shard: shard, Cursor: f.Cursors[shard]}
}

// Empty returns a page with no postings.
func (f *Feed) Empty(more bool) call.Answer {
	return &feedPage{page: &pb.PostingPage{Cursor: f.cursor(), More: more}}
}

// Lost returns a problem if a restore has made the cursor void on any shard, whatever the others have to give.
func (f *Feed) Lost(answers []call.Answer) *domain.Problem {
	for shard, answer := range answers {
		if p, refused := answer.(*domain.Problem); refused && p.Reason == domain.Lost {
			return p
		}
		if part, ok := answer.(*domain.Postings); ok && f.period != 0 && !domain.SameLife(part.Cursor, f.ends[shard]) {
			return domain.Refuse(domain.Lost, "this cursor is of period %d as it was before a restore: ask for its settlement again", f.period)
		}
	}
	if f.tooWide {
		return refuseTooWide(answers)
	}
	return nil
}

// refuseTooWide takes every shard's answer. One that had split would have refused.
func refuseTooWide(answers []call.Answer) *domain.Problem {
	restored := false
	for _, answer := range answers {
		part, ok := answer.(*domain.Postings)
		if !ok {
			return answer.(*domain.Problem)
		}
		restored = restored || !domain.SameLife(part.Cursor, 0)
	}
	if !restored {
		return badCursor()
	}
	return domain.Refuse(domain.Lost, "this cursor is from after a split that a restore gave up, and its postings' numbers have been given to others: "+
		"go back to a cursor from before that time, or to none, and discard what you have read since")
}

// Wants reports whether a posting that a shard has given belongs in the page. In version 1 a shard is not told of the search.
func (f *Feed) Wants(p *domain.Posting) bool {
	return (f.period == 0 || p.Period == f.period) && f.Search.Wants(p)
}

// Merge makes one page of the shards' answers to their parts, and reports whether
// any cursor moved. A shard's cursor moves only past postings that are in the page.
func (f *Feed) Merge(answers []call.Answer) (_ call.Answer, moved bool) {
	shards, page := len(f.Cursors), new(pb.PostingPage)
	for i := range shards {
		shard := (f.first + i) % shards
		part, ok := answers[shard].(*domain.Postings)
		f.behind[shard] = ok && part.More // one that does not answer must not keep its share from the others
		if !ok || len(page.Postings)+len(part.Postings) > f.Limit {
			page.More = true
			continue
		}
		for i, posting := range postingsOut(part) {
			if !f.Wants(&part.Postings[i]) {
				continue
			}
			if terms := f.Terms[part.Postings[i].Payment]; terms != nil {
				posting.Terms = TermsOut(terms)
			}
			page.Postings = append(page.Postings, posting)
		}
		moved = moved || part.Cursor != f.Cursors[shard]
		f.Cursors[shard] = part.Cursor
		page.More = page.More || part.More && !f.Ended(shard)
	}
	f.first = (f.first + 1) % shards
	page.Cursor = f.cursor()
	return &feedPage{page: page}, moved
}
