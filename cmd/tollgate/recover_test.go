package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/ops/salvage"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// lostCluster returns a running cluster in which account 8 has been paid 2.50, and a shell that knows of it and of a folder for the next.
func lostCluster(t *testing.T, options localcluster.Options) (old *localcluster.Cluster, sh *shell, next string) {
	options.Shards = 2
	old, next = localtest.Start(t, options), filepath.Join(t.TempDir(), "next")
	localtest.Enrol(t, old, "1.1")
	sh = newShell(t, "TOLLGATE_CLUSTER="+old.Dir, "OLD="+old.Dir, "NEXT="+next)
	sh.play(`
$ tollgate account open 7 --owner 1 --currency EUR --balance 10.00 >/dev/null
$ tollgate account open 8 --owner 1 --currency EUR >/dev/null
$ tollgate pay --as 1.1 --from 7 --to 8 --amount 2.50 --currency EUR >/dev/null 2>&1
`)
	return old, sh, next
}

func TestRecoverSaysWhatIsNextUntilAllIsDone(t *testing.T) {
	t.Parallel()
	old, sh, next := lostCluster(t, localcluster.Options{Backups: clusterfile.Backups{Address: t.TempDir()}})
	paid := time.Now()
	localtest.Eventually(t, func(ctx context.Context) error {
		place, _ := backup.OpenPlace(old.Config.Backups.Address)
		if plan, err := place.Plan(ctx, old.Config.ID, time.Time{}); !plan.Time.After(paid) {
			return errors.Join(err, errors.New("the payment is not shipped yet"))
		}
		return nil
	})
	sh.play(`
$ tollgate recover --dir "$NEXT" 2>&1; echo $?
tollgate: ... holds no cluster yet: name the folder of the one that ran last with --replaces ...
1
$ tollgate recover --replaces "$OLD" --dir "$NEXT" 2>&1; echo $?
tollgate: 6 of the old servers still run, such as server 1 at ...
1
`)
	old.Kill(old.Servers()...)
	noError(t, os.Rename(old.DataDir(1), filepath.Join(old.Dir, "aside")))
	for _, id := range old.Servers() {
		noError(t, os.RemoveAll(old.DataDir(id)))
	}
	sh.play(`
$ tollgate recover --replaces "$OLD" --dir "$NEXT" --until 09:30 2>&1 | grep -c 'with its zone'
1
$ tollgate recover --replaces "$OLD" --dir "$NEXT" 2>&1 | grep -c 'may be lost: from\|next/servers/.  127'
8
$ tollgate recover --dir "$NEXT" 2>&1 >/dev/null; echo $?
tollgate: step 2 of 5 waits for you. Then run: tollgate recover --dir ...
4
$ for bundle in "$NEXT"/servers/*; do tollgate restore --bundle "$bundle" >/dev/null 2>&1 || echo failed; done
`)
	recovered := localtest.Start(t, localcluster.Options{Dir: next})
	sh.play(`
$ tollgate recover --dir "$NEXT" 2>&1 | grep -o '^[1-5]. Done\|step . of 5.*'
1. Done
2. Done
3. Done
step 4 of 5 waits for you. Then run: tollgate recover --dir ... --admit
$ tollgate recover --dir "$NEXT" --admit 2>&1 | grep -o 'step . of 5'
step 5 of 5
$ tollgate recover --dir "$NEXT" --admit 2>&1 | grep -o 'step . of 5'
step 5 of 5
$ ls "$NEXT/generations" | grep -vc everywhere
1
$ tollgate pay --cluster "$NEXT" --as 1.1 --from 8 --to 7 --amount 2.50 --currency EUR >/dev/null 2>&1; echo $?
0
$ tollgate close-gap --cluster "$NEXT" >/dev/null
$ tollgate recover --dir "$NEXT" >/dev/null; echo $?
0
`)
	recovered.Kill(1) // which must not be restored again
	sh.play(`
$ tollgate recover --dir "$NEXT" 2>&1 | grep -o 'tollgate restore\|see tollgate status'
see tollgate status
`)
	recovered.Kill(recovered.Servers()...)
	sh.play(`
$ tollgate recover --replaces "$NEXT" --dir "$NEXT-again" --disk "$OLD/aside" 2>&1 | grep -o 'and not of cluster\|step . of 5'
and not of cluster
`)
}

func TestRecoverSaysHowToGoOnWithOnlyTheDisks(t *testing.T) {
	t.Parallel()
	old, sh, next := lostCluster(t, localcluster.Options{Backups: clusterfile.Backups{Address: t.TempDir()}})
	old.Kill(old.Servers()...)
	noError(t, os.RemoveAll(old.Config.Backups.Address))
	sh.play(`
$ tollgate recover --replaces "$OLD" --dir "$NEXT" $(printf -- '--disk %s ' "$OLD"/servers/*/data) 2>&1 | grep -o 'give --from none'
give --from none
$ tollgate recover --replaces "$OLD" --dir "$NEXT" $(printf -- '--disk %s ' "$OLD"/servers/*/data) --from none 2>&1 | grep -o 'not kept: .*\|step . of 5'
not kept: 0 payments and 0 acts.
step 2 of 5
$ tollgate restore --bundle "$NEXT/servers/1" --data "$OLD/servers/1/data" 2>&1 | grep -o 'move it aside'
move it aside
`)
	expectPaymentSalvaged(t, next)
}

func TestATakeoverWithADiskBacksUpToTheMirror(t *testing.T) {
	t.Parallel()
	old, sh, next := lostCluster(t, localcluster.Options{Backups: clusterfile.Backups{Address: t.TempDir()}})
	errApplied := errors.New("it has a point")
	mirror := salvage.Mirror{From: old.Config.Backups.Address, To: t.TempDir(), Scratch: t.TempDir(), Every: 100 * time.Millisecond}
	mirror.Tell = func(lag salvage.Lag) error {
		if lag.Applied.IsZero() {
			return nil
		}
		return errApplied
	}
	localtest.Eventually(t, func(ctx context.Context) error {
		if err := mirror.Run(ctx); !errors.Is(err, errApplied) {
			return errors.Join(err, ctx.Err())
		}
		return nil
	})
	old.Kill(old.Servers()...)
	noError(t, os.RemoveAll(mirror.From))
	sh.play(`
$ tollgate recover --replaces "$OLD" --dir "$NEXT" --disk "$OLD/servers/1/data" --from ` + mirror.To + ` 2>&1 | grep -o 'step . of 5'
step 2 of 5
`)
	config, err := clusterfile.LoadAsWritten(filepath.Join(next, clusterfile.FileName))
	noError(t, err)
	if config.Backups.Address != mirror.To {
		t.Errorf("the new cluster backs up to %s", config.Backups.Address)
	}
}

func TestADiskOfAReplacedClusterExportsOnlyOnRequest(t *testing.T) {
	t.Parallel()
	limits := localtest.QuickSealing()
	old := localtest.Start(t, localcluster.Options{Limits: &limits})
	localtest.Open(t, old, client.AccountRun{First: 1, Count: 2, Owner: 1, Currency: "EUR", OpeningBalance: 1_000_000})
	sh := newShell(t, "TOLLGATE_CLUSTER="+old.Dir, "OLD="+old.Dir, "WORK="+t.TempDir())
	sh.play(`
$ tollgate audit >/dev/null
`)
	old.Kill(3)
	payer, terms := localtest.Dial(t, old, "1.1", client.Config{}), client.Transfer(1, 2, 1, "EUR")
	localtest.Eventually(t, func(ctx context.Context) error {
		_, _ = payer.Pay(ctx, payer.NewID(terms), terms)
		if sealed, _ := filepath.Glob(filepath.Join(old.DataDir(1), history.Folder, "*.seg")); len(sealed) == 0 {
			return errors.New("nothing is sealed yet")
		}
		return nil
	})
	old.Kill(old.Servers()...)
	sh.play(`
$ mv "$OLD/servers/1/data" "$WORK/returned"
$ tollgate recover --replaces "$OLD" --dir "$WORK/next" --disk "$OLD/servers/3/data" 2>&1 | grep -o 'may be lost\|step . of 5'
may be lost
step 2 of 5
$ tollgate export "$WORK/returned/history" "$WORK/parquet" --shard 0 2>&1 | grep -c 'a restore gave up'
1
$ TOLLGATE_CLUSTER="$WORK/next" tollgate export "$WORK/returned/history" "$WORK/parquet" --shard 0 2>&1 | grep -c 'a restore gave up'
1
$ tollgate export "$WORK/returned/history" "$WORK/parquet" --shard 0 --cluster-id ` + old.Config.ID + ` 2>/dev/null
Exported ...
`)
}

func TestRecoverAsksWhoWasRevokedIfTheRegisterIsLost(t *testing.T) {
	t.Parallel()
	old, sh, next := lostCluster(t, localcluster.Options{})
	sh.play(`
$ tollgate backup "$NEXT-backup" >/dev/null 2>&1
`)
	old.Kill(old.Servers()...)
	noError(t, os.RemoveAll(old.Config.Archive.Places[0].From(old.Bundle(1))))
	sh.play(`
$ tollgate recover --replaces "$OLD" --dir "$NEXT" --from "$NEXT-backup" 2>&1 | grep -o 'step . of 5'
step 2 of 5
$ for bundle in "$NEXT"/servers/*; do tollgate restore --bundle "$bundle" >/dev/null 2>&1 || echo failed; done
`)
	localtest.Start(t, localcluster.Options{Dir: next})
	sh.play(`
$ tollgate recover --dir "$NEXT" --admit 2>&1 | grep -o 'step . of 5.*'
step 4 of 5 waits for you. Then run: tollgate recover --dir ... --admit --revoked FILE
$ tollgate recover --dir "$NEXT" --admit --revoked /dev/null 2>&1 | grep -o 'step . of 5'
step 5 of 5
`)
}
