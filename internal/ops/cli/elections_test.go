package cli

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
)

func TestStatusWaitsForAnElectionAndForNothingElse(t *testing.T) {
	for name, c := range map[string]struct {
		looks         []string // the servers' roles. The last is repeated
		timeout, took time.Duration
		serving       bool
		up            int
	}{
		"led":              {[]string{"leader follower down"}, time.Minute, 0, true, 2},
		"handed over":      {[]string{"follower follower follower", "follower leader follower"}, time.Minute, betweenLooks, true, 3},
		"a leader is lost": {[]string{"down follower follower", "down candidate follower", "down leader follower"}, time.Minute, 2 * betweenLooks, true, 2},
		"a lone replica":   {[]string{"candidate", "leader"}, time.Minute, betweenLooks, true, 1},
		"no majority":      {[]string{"down down candidate"}, time.Minute, 0, false, 1},
		"cut apart":        {[]string{"candidate candidate candidate"}, time.Minute, electionTime, false, 3},
		"out of time":      {[]string{"candidate candidate candidate", "down down down"}, betweenLooks / 2, betweenLooks, false, 3},
	} {
		bubbletest.Run(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), c.timeout)
			defer cancel()
			began, looks := time.Now(), 0
			s, err := pastElections(ctx, func() (*clusterStatus, error) {
				s := new(clusterStatus)
				for role := range strings.FieldsSeq(c.looks[min(looks, len(c.looks)-1)]) {
					server := report{ServerState: client.ServerState{Role: role}}
					if role == "down" {
						server.Down = "refused"
					}
					s.Servers = append(s.Servers, server)
				}
				looks++
				s.summarise(1)
				return s, nil
			})
			if took := time.Since(began); err != nil || s.Serving != c.serving || s.Up != c.up || took != c.took {
				t.Errorf("%s: after %v, serving is %v with %d up: %v", name, took, s.Serving, s.Up, err)
			}
		})
	}
}
