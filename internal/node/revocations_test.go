package node

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

func TestVerdicts(t *testing.T) {
	n := &Machine{Config: Config{Topology: domain.NewTopology([]domain.ShardID{0, 0, 0, 1, 1, 1})}}
	// A letter for each server: sound, forgetful, knows of the revocation, or silent.
	reports := map[rune]*peer.RevocationReport{'s': {Sound: true}, 'f': {}, 'R': {Revoked: true}}
	for servers, want := range map[string]Verdict{
		"s--s--": TooFew,
		"sf----": Probably, // the silent one may be the only one left that knows
		"ss----": Cleared,
		"sf-s-s": Cleared,
		"sffffs": Cleared,
		"ss---R": Revoked,
	} {
		q := n.Inquire(domain.Terminal(0, 2), 1)
		for i, letter := range servers {
			if report := reports[letter]; report != nil {
				q.reports[domain.ReplicaID(i+1)] = report
			}
		}
		if got := q.Verdict(); got != want {
			t.Errorf("%s: got verdict %d, want %d", servers, got, want)
		}
	}
}
