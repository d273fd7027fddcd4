package main

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
)

func TestAnIDThatIsLostForGoodIsNotSaidToBeAbleToCommit(t *testing.T) {
	t.Parallel()
	old, sh, next := lostCluster(t, localcluster.Options{})
	sh.play(`
$ tollgate backup "$NEXT-backup" >/dev/null 2>&1; tollgate payment new-id 7 --as 1.1 >"$NEXT.id"
`)
	old.Kill(old.Servers()...)
	restored := localtest.Start(t, localcluster.Options{Dir: next, Shards: 2, Restore: provision.Restore{Backup: next + "-backup", Replaces: old.Dir}})
	localtest.Enrol(t, restored, "1.1")
	sh.play(`
$ tollgate pay --cluster "$NEXT" --as 1.1 --id "$(cat "$NEXT.id")" --from 7 --to 8 --amount 99.00 --currency EUR 2>&1 | grep -o 'can no longer commit\|may yet commit'
can no longer commit
`)
}
