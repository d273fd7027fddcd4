package wire

import (
	"encoding/base64"
	"encoding/binary"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const feedCursorVersion = 1

// A Feed asks for a page of every shard's postings. It never reaches the backend itself.
type Feed struct {
	call.Feed
	Wait    bool
	first   int      // the shard whose postings come first; it rotates, so that none starves
	Cursors []uint64 // by shard
}

// A feedPage is the answer to a Feed.
type feedPage struct {
	domain.Done
	page *pb.PostingPage
}

func feedIn(in *pb.FeedRequest, shards int) (call.Request, *domain.Problem) {
	f := &Feed{Feed: call.Feed{Limit: int(min(in.Limit, domain.MaxPage))}, Wait: in.Wait, Cursors: make([]uint64, shards)}
	if f.Limit == 0 {
		f.Limit = domain.MaxPage
	}
	if in.Cursor == "" {
		return f, nil
	}
	b, err := base64.RawURLEncoding.DecodeString(in.Cursor)
	var numbers []uint64
	for err == nil && len(b) > 0 && len(numbers) < shards+2 {
		number, size := binary.Uvarint(b)
		if size <= 0 {
			break
		}
		numbers = append(numbers, number)
		b = b[size:]
	}
	if len(b) > 0 || len(numbers) != shards+2 || numbers[0] != feedCursorVersion || numbers[1] >= uint64(shards) {
		return nil, badCursor()
	}
	f.first = int(numbers[1])
	f.Cursors = numbers[2:]
	return f, nil
}

func badCursor() *domain.Problem {
	return domain.Refuse(domain.Malformed, "this is not a cursor of this call and cluster: send the last page's unchanged, or none to begin again")
}

func (f *Feed) cursor() string {
	b := binary.AppendUvarint([]byte{feedCursorVersion}, uint64(f.first))
	for _, cursor := range f.Cursors {
		b = binary.AppendUvarint(b, cursor)
	}
	return base64.RawURLEncoding.EncodeToString(b)
}

// Part returns what to ask of one shard, when so many are asked.
func (f *Feed) Part(shard domain.ShardID, asked int) call.Request {
	return &call.Feed{OnShard: call.OnShard{To: shard}, Cursor: f.Cursors[shard], Limit: max(f.Limit/asked, 1)}
}

// Unmoved returns the answer of a shard that has nothing to read.
func (f *Feed) Unmoved(shard domain.ShardID) call.Answer {
	return &domain.Postings{Shard: shard, Cursor: f.Cursors[shard]}
}

// Empty returns a page with no postings.
func (f *Feed) Empty(more bool) call.Answer {
	return &feedPage{page: &pb.PostingPage{Cursor: f.cursor(), More: more}}
}

// Merge makes one page of the shards' answers to their parts, and reports whether
// any cursor moved. A shard's cursor moves only past postings that are in the page.
func (f *Feed) Merge(answers []call.Answer) (_ call.Answer, moved bool) {
	shards, page := len(f.Cursors), new(pb.PostingPage)
	for i := range shards {
		shard := (f.first + i) % shards
		part, ok := answers[shard].(*domain.Postings)
		if !ok || len(page.Postings)+len(part.Postings) > f.Limit {
			page.More = true
			continue
		}
		page.Postings = append(page.Postings, postingsOut(part)...)
		page.More = page.More || part.More
		moved = moved || part.Cursor != f.Cursors[shard]
		f.Cursors[shard] = part.Cursor
	}
	f.first = (f.first + 1) % shards
	page.Cursor = f.cursor()
	return &feedPage{page: page}, moved
}
