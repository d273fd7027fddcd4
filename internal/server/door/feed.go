package door

import (
	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/server/wire"
)

// readFeed asks every shard. One that does not answer holds up only its own
// postings, until the others have no more.
func (d *Door) readFeed(c *caller, f *wire.Feed) (_ call.Answer, marked bool) {
	answers, marked := d.askAll(c, f.Part)
	page, moved := f.Merge(answers)
	if p := firstProblem(answers); p != nil && !moved {
		return p, marked
	}
	return page, marked
}
