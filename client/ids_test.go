package client_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
)

func TestAResourceSurvivesBeingPrintedAndParsed(t *testing.T) {
	for _, name := range []string{"job", "jobs/7", "2027/x", "0/x", "account:7", "account:x"} {
		for _, r := range []client.Resource{{Name: name}, {Owner: 12, Name: name}} {
			if parsed, err := client.ParseResource(r.String()); parsed != r || err != nil {
				t.Errorf("%#v is printed as %q, and parsed as %#v, %v", r, r, parsed, err)
			}
		}
	}
}
