//go:build integration

package examples

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
)

func (b *bank) command(args ...string) {
	b.Helper()
	if out, err := exec.Command(b.cluster.Binary, args...).CombinedOutput(); err != nil {
		b.Fatalf("%v: %v: %s", args, err, out)
	}
}

func TestABanksRecordsAgreeWithARestoredCluster(t *testing.T) {
	for language := range bankGateways {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			ctx, b, backup := t.Context(), newBank(t), filepath.Join(t.TempDir(), "backup")
			b.command("backup", backup, "--cluster", b.cluster.Dir)
			kill := b.start(language, "1.1")
			taken, dropped := b.approve("taken"), b.approve("dropped")
			dropped.VoteLater = true
			takenID, droppedID := b.pay(taken).ID, must(b.shop.Propose(ctx, b.shop.NewID(dropped), dropped)).ID
			awaitVote := func() {
				localtest.Eventually(t, func(ctx context.Context) error {
					if p, err := b.shop.Explain(ctx, droppedID); errors.Is(err, client.Lost) || err == nil && len(p.Detail.CastBy) > 0 {
						return nil
					}
					return errors.New("the bank has not voted")
				})
			}
			awaitVote()
			must(b.shop.Cancel(ctx, droppedID))
			b.awaitOutcome("taken", "committed")
			b.awaitOutcome("dropped", "aborted")
			kill()

			b.cluster.Kill(b.cluster.Servers()...)
			b.cluster = localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1, Restore: provision.Restore{Backup: backup, Replaces: b.cluster.Dir}})
			b.shop = localtest.Dial(t, b.cluster, "2.2", client.Config{})
			b.start(language, "1.2")
			if p, err := b.shop.Pay(ctx, takenID, taken); !p.Committed() {
				t.Errorf("another till's repeat of a lost commit gave %+v and %v", p, err)
			}
			b.shop.Propose(ctx, droppedID, dropped)
			awaitVote()
			if p, _ := b.shop.Capture(ctx, droppedID); p.Committed() {
				t.Error("the bank signed a payment that it has recorded as aborted")
			}
		})
	}
}

func TestABankBooksACommitThatItHadInDoubtUnderAnotherDigest(t *testing.T) {
	for language := range bankGateways {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			b := newBank(t)
			kill := b.start(language, "1.1")
			id := b.pay(b.approve("taken")).ID
			b.awaitOutcome("taken", "committed")
			kill()
			// So the second release's gateway leaves a payment that a restore loses, and another till sends again.
			b.check(os.RemoveAll(filepath.Join(b.records, "doubts")))
			b.check(os.Mkdir(filepath.Join(b.records, "doubts"), 0o700))
			b.check(os.Remove(filepath.Join(b.records, "outcomes", "taken")))
			b.check(os.WriteFile(filepath.Join(b.records, "claims", "taken"), []byte("0123"), 0o600))
			doubt := fmt.Appendf(nil, `{"id":%s,"reference":"taken"}`, must(protojson.Marshal(id.Proto())))
			b.check(os.WriteFile(filepath.Join(b.records, "doubts", "0123"), doubt, 0o600))
			b.start(language, "1.2")
			b.awaitOutcome("taken", "committed")
		})
	}
}

func TestABanksGatewayTakesUpItsRenewedCertificate(t *testing.T) {
	for language := range bankGateways {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			b := newBank(t)
			b.start(language, "1.1")
			localtest.Eventually(t, func(context.Context) error {
				_, err := os.Stat(filepath.Join(b.records, "outcomes")) // which it makes once it has connected
				return err
			})
			b.shop.Close()
			b.cluster.HangUp()
			b.command("authority", "rotate", "--dir", b.cluster.Dir)
			b.command("keys", "--until", "copied", "--timeout", "1m", "--cluster", b.cluster.Dir)
			b.command("renew", "--terminals", "--dir", b.cluster.Dir)
			b.command("keys", "--until", "terminals", "--timeout", "1m", "--cluster", b.cluster.Dir)
		})
	}
}
