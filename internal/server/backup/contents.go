package backup

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
	"github.com/tollgate-clearing/tollgate/internal/shard/lease"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
	"github.com/tollgate-clearing/tollgate/internal/shard/link"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// Contents keeps the few of a shard's rows that a manifest describes. Nothing but the rows can be
// trusted for that: shards change version and generation one by one, and a cut may fall in between.
type Contents struct {
	kept     rows.Memory
	accounts []account
	// countsOn has the accounts to which its open payments will send credits unasked.
	countsOn []account
}

// An account's number is not enough to know it by: once lost, it may be opened again in another currency.
type account struct {
	id       domain.AccountID
	currency domain.Currency
}

func (a account) compare(b account) int { return cmp.Compare(a.id, b.id) }

// Note is given each row of the shard.
func (c *Contents) Note(key, value []byte) {
	switch rows.Table(key[0]) {
	case rows.Accounts:
		var page ledger.AccountPage
		if rows.Reader(value).All(&page) == nil {
			for i := range page {
				c.accounts = append(c.accounts, account{page[i].ID, page[i].Currency})
			}
		}
	case rows.Open:
		var p commit.Payment
		if rows.Reader(value).All(&p) == nil {
			for _, credit := range p.CountsOn() {
				c.countsOn = append(c.countsOn, account{credit.Account, credit.Currency})
			}
		}
	case rows.Globals, rows.Outboxes, rows.Segments:
		if c.kept == nil {
			c.kept = rows.Memory{}
		}
		c.kept.Set(key, slices.Clone(value))
	}
}

func (c *Contents) segments() (sealed []shard.Segment) {
	rows.Load(c.kept, rows.Segments, func(g *shard.Segment) { sealed = append(sealed, *g) })
	return sealed
}

// has needs the accounts sorted.
func (c *Contents) has(a account) bool {
	i, found := slices.BinarySearchFunc(c.accounts, a, account.compare)
	return found && c.accounts[i] == a
}

// checkAgreement fails if the rows show that a shard has lost data. It asks no leader, since a new one learns that late.
// An audit makes the same checks, in package cut.
func checkAgreement(shards []Contents) error {
	var ends []*link.Ends
	for id, c := range shards {
		if shard.CatalogueOf(c.kept).Forgotten {
			return fmt.Errorf("shard %d has lost confirmed data", id)
		}
		slices.SortFunc(c.accounts, account.compare)
		ends = append(ends, link.Load(rows.NewDirtySet(c.kept), len(shards)))
	}
	for from := range domain.ShardID(len(ends)) {
		for to := range domain.ShardID(len(ends)) {
			sender, applied := ends[from], ends[to].Applied(from)
			if applied < sender.Trimmed(to) || applied > sender.Last(to) || sender.SentSum(to, applied) != ends[to].AppliedSum(from) {
				return fmt.Errorf("shard %d or shard %d has lost confirmed data, as their link shows", from, to)
			}
		}
	}
	return checkCredits(shards)
}

// checkCredits fails if a payment counts on an account that is missing. It needs the accounts sorted.
func checkCredits(shards []Contents) error {
	ids := make([]domain.ShardID, len(shards))
	for i := range ids {
		ids[i] = domain.ShardID(i)
	}
	topology := domain.NewTopology(ids)
	for from, c := range shards {
		for _, a := range c.countsOn {
			if to := topology.ShardOfAccount(a.id); !shards[to].has(a) {
				return fmt.Errorf("shard %d has lost account %d in %s, which a payment of shard %d is to credit", to, a.id, a.currency, from)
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
