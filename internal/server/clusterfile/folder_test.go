package clusterfile

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestNamesThatOnlyBeginLikeAServersOwnAreIgnored(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{"shard-0", "shard-0.bak", "shard-1-move-2", "shard-1-move-2.tar", "server-1-of-cluster-abc.sha256", "server-2-of-cluster-abc"} {
		if err := os.Mkdir(filepath.Join(dir, name), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	if got := ReplicasIn(dir); !slices.Equal(got, []string{dir + "/shard-0", dir + "/shard-1-move-2"}) {
		t.Errorf("the replicas are %v", got)
	}
	if got := ClaimOn(dir); got != (Claim{2, "abc"}) {
		t.Errorf("the claim is %v", got)
	}
}
