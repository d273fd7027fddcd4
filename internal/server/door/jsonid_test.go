package door

import (
	"testing"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A proxy that checks the first of two fields must not have the door act on the second.
func TestAFieldThatIsGivenTwiceIsRefusedBesideAPrintedID(t *testing.T) {
	const id = `"id": "1.1:7:1799150400000:019b8a2f6c1e7d34a1c05e9f3b7d2468"`
	for body, good := range map[string]bool{
		`{` + id + `, "yes": true, "wait": true}`:      true,
		`{` + id + `, "yes": false, "yes": true}`:      false,
		`{` + id + `, "yes": false, "\u0079es": true}`: false,
		`{"id": {"anchor": 8}, ` + id + `}`:            false,
	} {
		if err := readJSON([]byte(body), new(pb.VoteRequest)); (err == nil) != good {
			t.Errorf("reading %s: %v", body, err)
		}
	}
}
