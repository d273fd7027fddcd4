package changes_test

import (
	"context"
	"errors"
	"io"
	"math"
	"os"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/ops/changes"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
)

func TestTheEndOfAReplacedClustersLogsIsNotTakenForThePresent(t *testing.T) {
	t.Parallel()
	const says = "a restore has replaced"
	w, r := busyWorld(t, 1)
	w.remember()
	w.trade(40)
	w.shipAll()
	check(t, w.place.MarkReplaced(t.Context(), w.config.ID, backup.Unsigned))
	for _, r := range []*reader{r, w.reader()} {
		if err := r.try(math.MaxInt); err == nil || !strings.Contains(err.Error(), says) {
			t.Fatalf("it ended with error %v", err)
		}
		r.mustFail(says)
	}

	ctx, stop := context.WithCancelCause(t.Context())
	following := r.o
	following.Follow = true
	following.Note = func(why string) { stop(errors.New(why)) }
	if err := changes.Run(ctx, following, io.Discard); ctx.Err() == nil || !strings.Contains(context.Cause(ctx).Error(), says) {
		t.Errorf("a follower noted %v, and ended with error %v", context.Cause(ctx), err)
	}

	// The new cluster keeps the place after all.
	w.restore()
	w.finish()
	r.catchUp().agrees()
}

func TestASuccessorThatHasBackedUpOnlySomeShardsIsNotTakenForThePresent(t *testing.T) {
	t.Parallel()
	w, r := busyWorld(t, 1)
	w.remember()
	w.shipAll()
	r.catchUp()
	w.restore()
	w.finish()
	for _, path := range w.objects("bases/" + w.config.ID + "/*")[1:] {
		check(t, os.RemoveAll(path))
	}
	r.mustFail("a restore has replaced")
}
