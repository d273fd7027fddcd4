package client

import (
	"bytes"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func TestAClientBelievesOnlyItsOwnAuthoritysWithdrawals(t *testing.T) {
	ok := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	made := func(a *identity.Authority, err error) *identity.Authority {
		ok(err)
		return a
	}
	editionOf := func(a *identity.Authority) *edition {
		dir := t.TempDir()
		credentials, err := a.Issue(identity.Server(2))
		ok(err)
		ok(credentials.Save(dir))
		e, err := readEdition(dir, nil)
		ok(err)
		return e
	}
	proof := func(a *identity.Authority) *pb.Withdrawals {
		text, signatures := a.Trust().Proof()
		return &pb.Withdrawals{Text: text, Signatures: signatures}
	}
	first := made(identity.NewAuthority("c"))
	once := made(first.Revoke(1))
	old := editionOf(first)
	altered := proof(once)
	altered.Text = bytes.Replace(altered.Text, []byte("server/0/1"), []byte("server/0/2"), 1)
	foreign := proof(made(made(identity.NewAuthority("c")).Revoke(2)))
	if old.told(altered) != old || old.told(foreign) != old || old.told(&pb.Withdrawals{Text: proof(once).Text}) != old {
		t.Error("it believes what its authority has not signed")
	}
	informed := old.told(proof(made(once.Revoke(2))))
	if informed.withdrawals() != 2 || informed.told(proof(once)) != informed {
		t.Error("it has not kept to the newest that it was told")
	}

	second := made(first.Successor())
	rotating := editionOf(second)
	if rotating.told(proof(once)) != rotating {
		t.Error("it believes an authority that is being replaced")
	}
	if rotating.told(proof(made(second.Retire()))).learnt.checkStanding(old.certificates[0].Leaf) == nil {
		t.Error("it takes a certificate from an authority that it was told is retired")
	}
}
