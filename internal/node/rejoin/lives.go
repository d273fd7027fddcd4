package rejoin

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A shard begins a new life whenever all its replicas are formatted or restored. Every life's log starts at the same
// position, so the terms, indexes and serials of two lives say nothing about each other.
//
// A format or a restore gives a disk a random nonce, and leaves it unborn. A replica that hears from all the others, and
// finds that none has a life, founds the one that is the hash of their nonces. So it is the same whoever is first.
//
// Invariant (durability): a replica takes no Raft message from another life, and a disk of another life counts as lost.

// A party is the disks of one life.
type party struct {
	life        domain.LifeID
	founders    []uint64
	activated   domain.Generation
	servers     []domain.ReplicaID
	good, sound int
	lastIndex   uint64
}

func (v *Verdict) parties() (parties []*party) {
	for rank, report := range v.reports {
		if report == nil || report.Life == 0 {
			continue
		}
		i := slices.IndexFunc(parties, func(p *party) bool { return p.life == report.Life })
		if i < 0 {
			i = len(parties)
			parties = append(parties, &party{life: report.Life, founders: report.Founders})
		}
		p := parties[i]
		p.servers = append(p.servers, v.Replicas[rank])
		p.activated = max(p.activated, report.Activated)
		p.lastIndex = max(p.lastIndex, report.LogEnd.Index)
		if !report.Lost {
			p.good++
		}
		if !report.Phase.unproven() {
			p.sound++
		}
	}
	return parties
}

// findLife chooses the life that the shard goes on with, and reports false if the disks are torn between several.
// Of several, one must have a majority that is running, or else a majority of good disks and the latest activation.
// Otherwise: two disks of an abandoned life come back, and outvote the third.
func (v *Verdict) findLife() bool {
	parties := v.parties()
	if len(parties) == 0 {
		v.foundLife()
		return true
	}
	for _, p := range parties {
		mayBeLater := func(q *party) bool { return q != p && (q.activated == 0 || q.activated >= p.activated) }
		if len(parties) == 1 || p.sound >= v.majority() || p.good >= v.majority() && !slices.ContainsFunc(parties, mayBeLater) {
			v.life = p.life
			v.founders = p.founders
			return true
		}
	}
	return false
}

// foundLife begins a life once every replica has answered. An empty disk adds the nonce 0, and counts as lost.
//
// Each report must know the incarnations that made the others. Otherwise: A founds a life; C is formatted
// again; B founds another, with C's new nonce and A's word from before.
func (v *Verdict) foundLife() {
	var nonces []uint64
	for _, report := range v.reports {
		if report == nil || !slices.Equal(report.Known, v.reports[v.Self].Known) {
			return
		}
		nonces = append(nonces, report.Unborn)
	}
	if count(nonces, func(nonce uint64) bool { return nonce != 0 }) >= v.majority() {
		v.life = domain.LifeOf(nonces)
		v.founders = nonces
	}
}

// stranger reports whether a disk has no life, and had no part in founding the present one. It is as good as empty.
func (v *Verdict) stranger(report *Report) bool {
	return report.Life == 0 && v.life != 0 && !slices.Contains(v.founders, report.Unborn)
}

// Abandoned reports whether the replica's own disk is of a life that its shard has left.
func (v *Verdict) Abandoned() bool { return v.life.Differs(v.reports[v.Self].Life) }
