package cli

import (
	"fmt"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
)

func TestARepeatedCallKeepsTheTimeOfItsFirstRecord(t *testing.T) {
	for want, seconds := range map[string][][]int64{ // by shard
		"[10 [0 1]]":            {{20}, {10}},
		"[10 [1] 3600 [0]]":     {{3600}, {10}},
		"[10 [1] 20 [0 1]]":     {{21}, {10, 20}},
		"[10 [0 1] 11 [0 1]]":   {{10, 11}, {12, 13}},
		"[10 [1 2] 3600 [0 1]]": {{3600}, {10, 3601}, {11}},
	} {
		records := make([][]client.Act, len(seconds))
		for shard, times := range seconds {
			for _, at := range times {
				records[shard] = append(records[shard], client.Act{Kind: "revoke", At: time.Unix(at, 0)})
			}
		}
		var got []any
		for _, a := range mergeActs(records) {
			got = append(got, a.At.Unix(), a.Shards)
		}
		if fmt.Sprint(got) != want {
			t.Errorf("records at %v are listed as %v, and not %s", seconds, got, want)
		}
	}
}
