package changes_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/ops/changes"
)

// keepsToItsProgress checks that no line is dated before a line of progress that came earlier.
func (r *reader) keepsToItsProgress() {
	t := r.w.t
	t.Helper()
	var complete time.Time
	for text := range bytes.Lines(r.text) {
		var l changes.Line
		check(t, json.Unmarshal(text, &l))
		if l.Kind == changes.Progress {
			complete = l.At
		} else if !l.At.IsZero() && l.At.Before(complete) {
			t.Fatalf("all before %v had come, and then came %s", complete, text)
		}
	}
}

func TestACursorOfProgressThatNamesAnotherTimeIsRefused(t *testing.T) {
	t.Parallel()
	w, r := busyWorld(t, 1)
	w.trade(40)
	w.shipAll()
	below, err := strconv.ParseUint(r.Cursor[:16], 16, 64)
	check(t, err)
	r.Cursor = fmt.Sprintf("%016x%s", below+1, r.Cursor[16:])
	r.mustFail("is not a cursor")
}
