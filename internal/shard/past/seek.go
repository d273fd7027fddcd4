package past

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

const (
	// One page looks for the start of a range in no more than these, and maxSegments.
	maxSeekSteps = 1 << 16
	maxSeekRows  = 1024
	// walkFirst is how many postings are followed before any segment is searched. Otherwise an
	// account that is seldom used would be looked for in every segment since it last was.
	walkFirst = 8
)

// seek moves a page's cursor back to the account's last posting that is dated before Until, or to zero if the
// range is empty. If that is too far for one page, it leaves Seeking set, and any replica can go on from the cursor.
func (r *Reader) seek(request *call.Statement, page *domain.Postings) error {
	sealed, unsealedFrom := r.catalogue.Sealed.Postings, r.catalogue.UnsealedFrom()
	for steps, segments := 0, 0; page.Seeking && page.Cursor != 0; steps++ {
		if steps == maxSeekSteps || r.rowsRead >= maxSeekRows || segments == maxSegments || steps > 0 && r.hurried() {
			return nil
		}
		var err error
		switch {
		case page.Cursor >= r.Recent.First(), // the catalogue may not know these yet
			request.Cursor == 0 && steps < walkFirst,
			page.Cursor > sealed && unsealedFrom < request.Until:
			err = r.stepBack(request, page)
		case page.Cursor > sealed:
			page.Cursor = sealed
		default:
			segments++
			err = r.searchSegment(request, page)
		}
		if err != nil {
			return err
		}
	}
	page.Seeking = false
	return nil
}

func (r *Reader) stepBack(request *call.Statement, page *domain.Postings) error {
	posting, err := r.posting(page.Cursor)
	switch {
	case err != nil:
		return err
	case posting.Account != request.Account: // the cursor is from a replica that has sealed more
		page.Cursor--
	case posting.At >= request.Until:
		page.Cursor = posting.Previous
	default:
		page.Seeking = false
	}
	return nil
}

// searchSegment searches the newest segment, from the cursor's back, that may have a posting that is old enough.
func (r *Reader) searchSegment(request *call.Statement, page *domain.Postings) error {
	candidates := r.Sealed[:r.segmentOf(page.Cursor).Number]
	page.Cursor = 0
	for i := range slices.Backward(candidates) {
		g, before := &candidates[i], postingsBefore(candidates, i)
		if request.From != 0 && g.PostedBy < request.From {
			return nil
		}
		if g.Postings == before || g.PostedFrom >= request.Until {
			continue
		}
		number, err := r.Segments.LastBefore(g, request.Account, request.Until)
		page.Seeking = number == 0
		page.Cursor = max(number, before)
		return err
	}
	return nil
}

func postingsBefore(segments []shard.Segment, i int) uint64 {
	if i == 0 {
		return 0
	}
	return segments[i-1].Postings
}
