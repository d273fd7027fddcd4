package backup

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/lease"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
	"github.com/tollgate-clearing/tollgate/internal/shard/link"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// Contents keeps the few of a shard's rows that a manifest describes. Nothing but the rows can be
// trusted for that: shards change version and generation one by one, and a cut may fall in between.
type Contents struct {
	kept     rows.Memory
	accounts []domain.AccountID
}

// Note is given each row of the shard.
func (c *Contents) Note(key, value []byte) {
	var page ledger.AccountPage
	if rows.Table(key[0]) == rows.Accounts && rows.Reader(value).All(&page) == nil {
		for i := range page {
			c.accounts = append(c.accounts, page[i].ID)
		}
	}
	if table := rows.Table(key[0]); table != rows.Globals && table != rows.Outboxes && table != rows.Segments {
		return
	}
	if c.kept == nil {
		c.kept = rows.Memory{}
	}
	c.kept.Set(key, slices.Clone(value))
}

func (c *Contents) segments() (sealed []shard.Segment) {
	rows.Load(c.kept, rows.Segments, func(g *shard.Segment) { sealed = append(sealed, *g) })
	return sealed
}

// lacks needs the accounts sorted.
func (c *Contents) lacks(credit domain.Leg) bool {
	_, found := slices.BinarySearch(c.accounts, credit.Account)
	return !found
}

// checkAgreement fails if the rows show that a shard has lost data. It asks no leader, since a new one learns that late.
func checkAgreement(shards []Contents) error {
	var ends []*link.Ends
	for id, c := range shards {
		if shard.CatalogueOf(c.kept).Forgotten {
			return fmt.Errorf("shard %d has lost confirmed data", id)
		}
		slices.Sort(c.accounts)
		ends = append(ends, link.Load(rows.NewDirtySet(c.kept), len(shards)))
	}
	for from := range domain.ShardID(len(ends)) {
		for to := range domain.ShardID(len(ends)) {
			sender, applied := ends[from], ends[to].Applied(from)
			if applied < sender.Trimmed(to) || applied > sender.Last(to) || sender.SentSum(to, applied) != ends[to].AppliedSum(from) {
				return fmt.Errorf("shard %d or shard %d has lost confirmed data, as their link shows", from, to)
			}
			if _, credit := shard.UpToCredit(sender.Unacknowledged(to, applied+1, sender.Last(to)), shards[to].lacks); credit != nil {
				return fmt.Errorf("shard %d has lost account %d, to which shard %d has committed a credit", to, credit.Account, from)
			}
		}
	}
	return nil
}

// end returns the shard's life and the number of its last posting.
func (c *Contents) end() uint64 {
	return domain.CursorAt(shard.CatalogueOf(c.kept).Lives.Current(), ledger.PostingsOn(c.kept))
}

// checkFollows fails if a shard may lack something that this backup has. No link need have had a part in that.
func (m *Manifest) checkFollows(shards []Contents) error {
	for id, earlier := range m.Ends {
		switch end := shards[id].end(); {
		case !domain.SameLife(end, earlier):
			return fmt.Errorf("shard %d has been restored, or has accepted a loss", id)
		case end < earlier:
			return fmt.Errorf("shard %d has lost confirmed postings", id)
		}
	}
	return nil
}

// describe sets the versions, the generation, the gaps and the ends, from every shard's contents.
func (m *Manifest) describe(shards []Contents) {
	for _, c := range shards {
		m.Generation = max(m.Generation, lease.GenerationOf(c.kept))
		m.MaxLease = max(m.MaxLease, shard.MaxLeaseOf(c.kept))
		k := shard.CatalogueOf(c.kept)
		m.Rehearsal = m.Rehearsal || k.Rehearsal
		m.Floors = append(m.Floors, k.Floor)
		m.Gaps = append(m.Gaps, k.Gaps)
		m.Ends = append(m.Ends, c.end())
		current := shard.VersionOf(c.kept)
		if current == 0 {
			continue // it has applied nothing, so any rules will do
		}
		oldest := link.Load(rows.NewDirtySet(c.kept), len(shards)).Oldest(current)
		m.OldestVersion = min(cmp.Or(m.OldestVersion, oldest), oldest)
		m.Version = max(m.Version, current)
	}
}
