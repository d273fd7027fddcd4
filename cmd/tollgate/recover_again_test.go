package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"filippo.io/age"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

func TestRecoverTakesNoServerThatTakesConnectionsForStopped(t *testing.T) {
	t.Parallel()
	old, sh, _ := lostCluster(t, localcluster.Options{})
	sh.play(`
$ tollgate backup "$NEXT-backup" >/dev/null 2>&1
$ tollgate init --dir "$NEXT-other" >/dev/null 2>&1; cp "$OLD/operator/ca.pem" "$NEXT-ca.pem"; cp "$NEXT-other/operator/ca.pem" "$OLD/operator/ca.pem"
$ tollgate recover --replaces "$OLD" --dir "$NEXT" --from "$NEXT-backup" 2>&1 | grep -o 'still run\|step . of 5'
still run
$ cp "$NEXT-ca.pem" "$OLD/operator/ca.pem"
`)
	old.Freeze(old.Servers()...)
	sh.play(`
$ tollgate recover --replaces "$OLD" --dir "$NEXT" --from "$NEXT-backup" 2>&1 | grep -o 'may only be paused\|step . of 5'
may only be paused
$ tollgate recover --replaces "$OLD" --dir "$NEXT" --from "$NEXT-backup" --stopped 2>&1 | grep -o 'step . of 5'
step 2 of 5
`)
	old.Kill(old.Servers()...)
}

// The first choice loses nothing, and is never started. The second goes back to a backup, and runs. The third takes the first's point again.
func TestEachRecoveryJudgesItsOwnPoint(t *testing.T) {
	t.Parallel()
	old, sh, next := lostCluster(t, localcluster.Options{})
	sh.play(`
$ tollgate backup "$NEXT-backup" >/dev/null 2>&1
`)
	old.Kill(old.Servers()...)
	sh.play(`
$ tollgate recover --replaces "$OLD" --dir "$NEXT-first" $(printf -- '--disk %s ' "$OLD"/servers/*/data) 2>&1 | grep -o 'not kept: .*'
not kept: 0 payments and 0 acts.
`)
	expectPaymentSalvaged(t, next+"-first")
	sh.play(`
$ tollgate recover --replaces "$NEXT-first" --dir "$NEXT" --from "$NEXT-backup" 2>&1 | grep -o 'step . of 5'
step 2 of 5
$ for bundle in "$NEXT"/servers/*; do tollgate restore --bundle "$bundle" >/dev/null 2>&1 || echo failed; done
`)
	second := localtest.Start(t, localcluster.Options{Dir: next})
	sh.play(`
$ tollgate recover --dir "$NEXT" 2>&1 | grep -o 'step . of 5'
step 4 of 5
`)
	second.Kill(second.Servers()...)
	sh.play(`
$ tollgate recover --replaces "$NEXT" --dir "$NEXT-third" --from "$NEXT"-first-salvaged-* 2>&1 | grep -o 'Nothing is lost\|all that it confirmed is lost'
all that it confirmed is lost
`)
}

func TestRecoverTakesAListOfTheRevokedAfterTheTerminalsAreIn(t *testing.T) {
	t.Parallel()
	old, sh, next := lostCluster(t, localcluster.Options{})
	old.Kill(old.Servers()...)
	sh.play(`
$ tollgate recover --replaces "$OLD" --dir "$NEXT" $(printf -- '--disk %s ' "$OLD"/servers/*/data) 2>&1 | grep -o 'step . of 5'
step 2 of 5
$ for bundle in "$NEXT"/servers/*; do tollgate restore --bundle "$bundle" >/dev/null 2>&1 || echo failed; done
`)
	localtest.Start(t, localcluster.Options{Dir: next})
	sh.play(`
$ tollgate recover --dir "$NEXT" --admit --revoked /dev/null 2>&1 | grep -o 'step . of 5'
step 5 of 5
$ echo 1.1 >"$NEXT.txt"; tollgate recover --dir "$NEXT" --admit --revoked "$NEXT.txt" 2>&1 | grep -o 'step . of 5'
step 5 of 5
$ tollgate pay --cluster "$NEXT" --as 1.1 --from 8 --to 7 --amount 2.50 --currency EUR 2>&1 | grep -o -m1 'revoked\|^committed' | sort -u
revoked
$ ls "$NEXT/generations" | grep -vc everywhere
1
`)
}

func TestAnInterruptedRecoveryGoesOnAndNoFlagIsDropped(t *testing.T) {
	t.Parallel()
	old, sh, next := lostCluster(t, localcluster.Options{Backups: clusterfile.Backups{Address: t.TempDir()}})
	key, err := age.GenerateX25519Identity()
	noError(t, err)
	sh.play(`
$ tollgate backup "$NEXT-backup" >/dev/null 2>&1
`)
	old.Kill(old.Servers()...)
	sh.play(`
$ echo 'leader_sites: [` + old.Config.Server(1).Site + `]' >>"$OLD/cluster.yaml"
$ tollgate recover --replaces "$OLD" --dir "$NEXT" --from "$NEXT-backup" --hosts 127.0.0.2=a,127.0.0.3=b,127.0.0.4=c 2>&1 | grep -o 'step . of 5'
step 2 of 5
`)
	noError(t, os.WriteFile(filepath.Join(next, "PENDING"), []byte(old.Dir), 0o600))
	sh.play(`
$ mv "$OLD" "$OLD-unmounted"; tollgate recover --dir "$NEXT" 2>&1 | grep -o 'cut short'; mv "$OLD-unmounted" "$OLD"; ls "$NEXT" | grep -c authority
cut short
1
$ rm "$OLD/REPLACED"
$ for run in 1 2; do tollgate recover --replaces "$OLD" --dir "$NEXT" --from "$NEXT-backup" --hosts 127.0.0.2=a,127.0.0.3=b,127.0.0.4=c 2>&1 | grep -o 'step . of 5'; done
step 2 of 5
step 2 of 5
$ tollgate recover --dir "$NEXT" --hosts 127.0.0.5 2>&1 | grep -o 'and not with --hosts\|step . of 5'
and not with --hosts
$ tollgate init --dir "$NEXT-again" --shards 2 --restore "$NEXT-backup" --replaces "$NEXT" --encrypt-to ` + key.Recipient().String() + ` >/dev/null 2>&1
`)
	config, err := clusterfile.LoadAsWritten(filepath.Join(next+"-again", clusterfile.FileName))
	noError(t, err)
	if !slices.Equal(config.Backups.Recipients, []string{key.Recipient().String()}) {
		t.Errorf("the new cluster encrypts to %q", config.Backups.Recipients)
	}
}

func TestRecoverFromDisksCopiesArchivedHistoryOnRequest(t *testing.T) {
	t.Parallel()
	limits := localtest.QuickSealing()
	old := localtest.Start(t, localcluster.Options{Limits: &limits, Archive: &clusterfile.Archive{Places: []clusterfile.Place{{Name: "far", Address: t.TempDir(), Replicated: true}}}})
	localtest.Open(t, old, client.AccountRun{First: 1, Count: 2, Owner: 1, Currency: "EUR", OpeningBalance: 1_000_000})
	payer, terms := localtest.Dial(t, old, "1.1", client.Config{}), client.Transfer(1, 2, 1, "EUR")
	localtest.Eventually(t, func(ctx context.Context) error {
		_, _ = payer.Pay(ctx, payer.NewID(terms), terms)
		if old.Sum(ctx, "segments_archived") == 0 {
			return errors.New("nothing is archived yet")
		}
		return nil
	})
	old.Kill(old.Servers()...)
	newShell(t, "OLD="+old.Dir, "NEXT="+filepath.Join(t.TempDir(), "next")).play(`
$ tollgate recover --replaces "$OLD" --dir "$NEXT" $(printf -- '--disk %s ' "$OLD"/servers/*/data) --copy-history 2>&1 | grep -o 'gets all\|step . of 5'
gets all
step 2 of 5
`)
}
