package main

import (
	"io"
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
)

// A shop says yes to 50.00, and waits. A restore loses the payment, and the buyer gives its id to a payment of 0.01.
func TestAVoteIsNotToldTheOutcomeOfOtherTerms(t *testing.T) {
	t.Parallel()
	old := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Enrol(t, old, "1.1", "2.1")
	localtest.Open(t, old, client.AccountRun{First: 1, Count: 1, Owner: 1, Currency: "EUR", OpeningBalance: 10_000},
		client.AccountRun{First: 2, Count: 1, Owner: 2, Currency: "EUR"})
	var door atomic.Value
	door.Store(old.Config.Doors()[0])
	backup := filepath.Join(t.TempDir(), "backup")
	sh := newShell(t, "TOLLGATE_CLUSTER="+old.Dir, "BACKUP="+backup, "DOOR="+forward(t, &door))
	sh.play(`
$ tollgate backup "$BACKUP" >/dev/null 2>&1
$ id=$(tollgate payment new-id 1 --as 1.1)
$ tollgate pay --as 1.1 --id $id --from 1 --to 2 --amount 50.00 --currency EUR --voter 2.1,3.1 --vote-timeout 2m --no-wait
pending ...
$ { tollgate vote $id yes --as 2.1 --servers $DOOR --timeout 5m >said 2>&1 & } 2>/dev/null
$ eventually 'tollgate payment why $id | grep "terminal 3.1 to vote" | grep -v "2\.1"'
`)
	old.Kill(old.Servers()...)

	restored := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1, Restore: provision.Restore{Backup: backup, Replaces: old.Dir}})
	localtest.Admit(t, restored)
	localtest.Enrol(t, restored, "1.2")
	sh.play(`
$ TOLLGATE_CLUSTER="` + restored.Dir + `" tollgate pay --as 1.2 --id $id --from 1 --to 2 --amount 0.01 --currency EUR
committed ...
`)
	door.Store(restored.Config.Doors()[0])
	sh.play(`
$ wait $!
[exit 4]
$ grep -c '^committed' said || true
0
`)
}

// The backup has one gateway's yes to the first payment, and lacks its yes to the second. Its sibling is all that comes back.
func TestAMembersVoteOutlivesARestoreOrIsAskedForAgain(t *testing.T) {
	t.Parallel()
	old := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Enrol(t, old, "2.1")
	localtest.EnrolGateway(t, old, "1.1")
	localtest.Open(t, old, client.AccountRun{First: 1, Count: 1, Owner: 1, Currency: "EUR", OpeningBalance: 10_000},
		client.AccountRun{First: 2, Count: 1, Owner: 2, Currency: "EUR"})
	backup := filepath.Join(t.TempDir(), "backup")
	sh := newShell(t, "TOLLGATE_CLUSTER="+old.Dir, "BACKUP="+backup)
	sh.play(`
$ kept=$(tollgate payment new-id 1 --as 2.1) lost=$(tollgate payment new-id 1 --as 2.1)
$ sell="tollgate pay --as 2.1 --from 1 --signer 1 --to 2 --amount 1.00 --currency EUR --vote-timeout 5m"
$ $sell --id $kept --vote-later && $sell --id $lost --no-wait
pending ...
pending ...
$ tollgate vote $kept yes --debit 1:1.00:EUR --for-member --as 1.1 --no-wait
pending ...
$ tollgate backup "$BACKUP" >/dev/null 2>&1
$ tollgate vote $lost yes --debit 1:1.00:EUR --for-member --as 1.1
committed ...
`)
	old.Kill(old.Servers()...)

	restored := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1, Restore: provision.Restore{Backup: backup, Replaces: old.Dir}})
	localtest.Enrol(t, restored, "2.2")
	localtest.EnrolGateway(t, restored, "1.2")
	sh.play(`
$ export TOLLGATE_CLUSTER="` + restored.Dir + `"
$ { tollgate listen --for-member --vote yes --debit 1:1.00:EUR --as 1.2 >/dev/null 2>&1 & } 2>/dev/null
$ eventually 'tollgate payment why $lost | grep ^committed'
$ tollgate capture $kept --as 2.2
committed ...
$ for id in $kept $lost; do tollgate payment why $id | grep 'cast by'; done; kill $!
cast by 1.1
cast by 1.2
`)
}

// The status of an id says nothing of its terms. Terminal 3.1 never votes, so the command gives up.
func TestAVoteThatGivesUpDoesNotAdviseAskingByTheIDAlone(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Enrol(t, c, "1.1", "2.1")
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 2, Owner: 1, Currency: "EUR", OpeningBalance: 10_000})
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play(`
$ id=$(tollgate payment new-id 1 --as 1.1)
$ tollgate pay --as 1.1 --id $id --from 1 --to 2 --amount 50.00 --currency EUR --voter 2.1,3.1 --vote-timeout 2m --no-wait
pending ...
$ tollgate vote $id yes --as 2.1 --timeout 2s 2>&1 | grep -c 'payment status' || true
0
`)
}

// forward returns an address whose connections go on to whichever address is stored.
func forward(t *testing.T, to *atomic.Value) string {
	shorttest.Skip(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	noError(t, err)
	t.Cleanup(func() { listener.Close() })
	pump := func(to, from net.Conn) {
		io.Copy(to, from)
		to.Close()
	}
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", to.Load().(string))
			if err != nil {
				near.Close()
				continue
			}
			go pump(near, far)
			go pump(far, near)
		}
	}()
	return listener.Addr().String()
}
