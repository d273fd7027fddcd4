package archive_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/server/archive"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

func TestACopysTwinsAreTheOtherUploadsOfItsSegment(t *testing.T) {
	for _, address := range []string{t.TempDir(), startS3(t).Address} {
		segments := &archive.Segments{Cluster: "c", ByName: map[string]*archive.Place{"east": open(t, address)}}
		var copies []shard.Copy
		for _, g := range []shard.Segment{{Number: 2}, {Number: 2}, {Number: 1}, {Number: 3}, {Number: 2, Hash: [32]byte{1}}} {
			c, err := segments.Put(t.Context(), "east", g, shard.Segment{}, strings.NewReader("rows"), 4)
			is(t, "uploading", err, nil)
			copies = append(copies, c)
		}
		twins, err := segments.Twins(t.Context(), copies[0])
		if want := []shard.Copy{{Place: "east", Name: copies[1].Name, Size: 4}}; err != nil || !slices.Equal(twins, want) {
			t.Errorf("got %v, want %v: %v", twins, want, err)
		}
	}
}
