package main

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A till's key and an operator's are stolen after the last backup, and revoked. Then the cluster is restored.
func TestKeysThatWereRevokedAfterTheBackupStayShutOut(t *testing.T) {
	t.Parallel()
	old := localtest.Start(t, localcluster.Options{Replicas: 1})
	localtest.Open(t, old,
		client.AccountRun{First: 1, Count: 1, Owner: 1, Currency: "EUR", OpeningBalance: 1_000_000},
		client.AccountRun{First: 2, Count: 1, Owner: 2, Currency: "EUR"})
	stolenTill, err := client.LoadCredentials(localtest.Enrol(t, old, "1.1"))
	noError(t, err)
	backup := filepath.Join(t.TempDir(), "backup")
	newShell(t, "TOLLGATE_CLUSTER="+old.Dir, "BACKUP="+backup).play(`
$ tollgate enrol 0.2 --dir "$TOLLGATE_CLUSTER" >/dev/null
$ tollgate backup "$BACKUP" 2>/dev/null
Backup ... is in ...
$ tollgate revoke 1.1 >/dev/null
$ tollgate revoke 0.2 >/dev/null
`)
	second, err := client.ParseTerminal("0.2")
	noError(t, err)
	stolenOperator, err := client.LoadCredentials(filepath.Join(old.Dir, "terminals", second.String()))
	noError(t, err)
	old.Kill(old.Servers()...)

	restored := localtest.Start(t, localcluster.Options{Replicas: 1, Restore: provision.Restore{Backup: backup, Replaces: old.Dir}})
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if till, err := client.Dial(ctx, client.Config{Servers: restored.Config.Doors(), TLS: stolenTill}); err == nil {
		defer till.Close()
		terms := client.Transfer(1, 2, 1_000_000, "EUR")
		if committed(till.Pay(ctx, till.NewID(terms), terms)) == nil {
			t.Error("the revoked till emptied its member's account")
		}
	}
	if operator, err := client.Dial(ctx, client.Config{Servers: restored.Config.Doors(), TLS: stolenOperator}); err == nil {
		defer operator.Close()
		if operator.OpenAccounts(ctx, client.AccountRun{First: 3, Count: 1, Owner: 2, Currency: "EUR", OpeningBalance: 1e12}) == nil {
			t.Error("the revoked operator created 10,000,000,000 EUR")
		}
		first, err := client.ParseTerminal("0.1")
		noError(t, err)
		if operator.Revoke(ctx, first) == nil {
			t.Error("the revoked operator revoked the true one, who was about to revoke it again")
		}
	}
}

func TestAListenerEndsOnceItsTerminalIsRevoked(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Enrol(t, c, "1.1")
	sh := newShell(t, "TOLLGATE_CLUSTER="+c.Dir)
	_, heard, _ := sh.start(`timeout 90 tollgate listen --as 1.1; echo "exit $?"`)
	expect := func(line string) {
		t.Helper()
		heard.Scan()
		sh.compare(step{"tollgate listen", []string{line}}, []string{heard.Text()})
	}
	expect("listening as 1.1")
	sh.play(`
$ tollgate revoke 1.1
revoked 1.1
`)
	expect("tollgate: refused (revoked): ...")
	expect("exit 1")
}

func TestARotationAfterARestoreKeepsThoseEnrolledBeforeIt(t *testing.T) {
	t.Parallel()
	old := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Open(t, old, client.AccountRun{First: 7, Count: 1, Owner: 1, Currency: "EUR"})
	sh := newShell(t, "OLD="+old.Dir)
	sh.play(`
$ tollgate request till > till.csr && tollgate enrol 1.1 --request till.csr --dir "$OLD" && cp "$OLD"/terminals/1.1/* till
Enrolled terminal 1.1 ...
$ tollgate enrol 0.2 --role read --dir "$OLD"
Enrolled operator-read 0.2 ...
$ tollgate backup monday --cluster "$OLD"
Backup ...
`)
	old.Kill(old.Servers()...)
	restored := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1,
		Restore: provision.Restore{Backup: filepath.Join(sh.dir, "monday"), Replaces: old.Dir}})
	localtest.Admit(t, restored)
	restored.HangUp()
	sh.run(step{command: "export NEW=" + restored.Dir + " TOLLGATE_CLUSTER=" + restored.Dir})
	sh.play(`
$ tollgate account show 7 --credentials till
ACCOUNT ...
7 ...

# An operator keeps to one role.
$ tollgate enrol 0.2 --dir "$NEW"
tollgate: 0.2 is enrolled as operator-read, ...
[exit 1]

# The four steps of docs/security.md.
$ tollgate authority rotate --dir "$NEW" >/dev/null && tollgate keys --until copied >/dev/null
$ tollgate renew --terminals --dir "$NEW"
Renewed 3. ...
$ cp "$NEW"/terminals/1.1/{ca,cert}.pem till
$ tollgate keys --until terminals >/dev/null
$ tollgate renew --dir "$NEW" >/dev/null && tollgate keys --until servers >/dev/null
$ tollgate authority retire --dir "$NEW" >/dev/null && tollgate keys --until copied >/dev/null
$ tollgate account show 7 --credentials till
ACCOUNT ...
7 ...
`)
}

// The authority's key is stolen, and the operator does what docs/security.md says: rotates it, and retires it.
func TestARetiredAuthoritysKeyMakesNoNewReceipts(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Replicas: 1})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 2, Owner: 1, Currency: "EUR", OpeningBalance: 100})
	payer, terms := localtest.Dial(t, c, "1.1", client.Config{}), client.Transfer(1, 2, 1, "EUR")
	id := payer.NewID(terms)
	noError(t, committed(payer.Pay(t.Context(), id, terms)))
	genuine, err := payer.Receipt(t.Context(), id)
	noError(t, err)

	stolen, err := identity.LoadAuthority(c.AuthorityDir())
	noError(t, err)
	noError(t, c.RotateAuthority(t.Context()))
	newest, err := os.ReadFile(filepath.Join(c.AuthorityDir(), "ca.pem"))
	noError(t, err)
	if _, err := genuine.Verify(newest); err != nil {
		t.Errorf("a genuine receipt did not outlive the rotation: %v", err)
	}

	// Only now does the thief make a server that the cluster never had, and a payment that never was.
	server, err := stolen.Issue(identity.Server(99))
	noError(t, err)
	var statement pb.ReceiptStatement
	noError(t, proto.Unmarshal(genuine.Statement, &statement))
	now := time.Now()
	statement.SignedAtUs = now.UnixMicro()
	statement.Payment.Id.Key[15] ^= 1
	for _, leg := range append(statement.Posted, statement.Payment.Detail.Terms.Legs...) {
		leg.Amount *= 100_000_000
	}
	var forged client.Receipt
	forged.Statement, err = proto.Marshal(&statement)
	noError(t, err)
	forged.Signature, forged.Certificate, err = server.Keeper().SignReceipt(forged.Statement, now, now)
	noError(t, err)
	if proof, err := forged.Verify(newest); err == nil {
		t.Errorf("by the newest ca.pem, server %d of a cluster of one proves that %+v is %v", proof.Server, proof.Posted, proof.State)
	}
}
