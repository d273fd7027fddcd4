package main

import (
	"errors"
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestAFeedsCursorServesItsMembersTerminalsAndNoOthers(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 1})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 2, Owner: 2, Currency: "EUR", OpeningBalance: 100})
	page, err := localtest.Dial(t, c, "1.1", client.Config{}).Feed(t.Context(), "", 0)
	noError(t, err)
	_, err = localtest.Dial(t, c, "1.2", client.Config{}).Feed(t.Context(), page.Cursor, 0)
	noError(t, err)
	if got, err := localtest.Dial(t, c, "2.1", client.Config{}).Feed(t.Context(), page.Cursor, 0); !errors.Is(err, client.Malformed) {
		t.Errorf("with another member's cursor it read %d of its 2 postings: %v", len(got.Postings), err)
	}
}
