package history

import (
	"testing"
	"time"
)

func TestASegmentThatNobodyElseHasIsReadAgain(t *testing.T) {
	r := newCopyRig(t)
	files := r.wanter.Files
	r.check(files.createVerified(r.seal, r.write))
	r.check(files.FS.Rename(files.path(r.seal), "/away"))
	if r.gathersWithin(time.Second) {
		t.Fatal("the segment counts while it cannot be read")
	}
	r.check(files.FS.Rename("/away", files.path(r.seal)))
	if !r.gathersWithin(time.Minute) {
		t.Error("the segment is still taken for lost")
	}
}
