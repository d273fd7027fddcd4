package backup

import (
	"cmp"
	"fmt"
	"slices"
	"time"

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
	count    int64
	kept     rows.Memory
	accounts []account
	// countsOn has the accounts to which its open payments will send credits unasked.
	countsOn []account
	// archivals are in order, and lack their digests.
	archivals []shard.Archival
	seam      seam
	leases    lease.Promises
	// Revoked lists whom the shard has revoked.
	Revoked []domain.TerminalID
}

// An account's number is not enough to know it by: once lost, it may be opened again in another currency.
type account struct {
	id       domain.AccountID
	currency domain.Currency
}

func (a account) compare(b account) int { return cmp.Compare(a.id, b.id) }

// Note is given each row of the shard.
func (c *Contents) Note(key, value []byte) {
	c.count++
	if c.kept == nil {
		c.kept = rows.Memory{}
	}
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
	case rows.Archivals:
		var a shard.Archival
		if rows.Reader(value).All(&a) == nil {
			for i := range a.Copies {
				a.Copies[i].Digests = ""
			}
			c.archivals = append(c.archivals, a)
		}
	case rows.Revoked:
		var terminal domain.TerminalID
		if rows.Reader(value).All(&terminal) == nil {
			c.Revoked = append(c.Revoked, terminal)
		}
	case rows.Claims:
		c.leases.Note(value)
	case rows.Postings:
		c.notePage(key, value)
	case rows.Globals, rows.Outboxes, rows.Segments:
		c.kept.Set(key, slices.Clone(value))
	}
}

// Catalogue returns the shard's.
func (c *Contents) Catalogue() *shard.Catalogue { return shard.CatalogueOf(c.kept) }

// Point returns how far the shard has come.
func (c *Contents) Point() shard.Point { return shard.PointOf(c.kept) }

// Lineage returns the shard's.
func (c *Contents) Lineage() shard.Lineage { return shard.LineageOf(c.kept) }

// Sharding returns the shard's. Its rows say how many shards the cluster began with only once it has grown.
func (c *Contents) Sharding(founded int) domain.Sharding {
	return cmp.Or(c.Lineage().Sharding, domain.Sharding{Founded: founded, Count: founded})
}

// Generation returns that of the shard's last activation.
func (c *Contents) Generation() domain.Generation { return lease.GenerationOf(c.kept) }

// Links returns its ends of the links among so many shards.
func (c *Contents) Links(shards int) *link.Ends { return link.Load(rows.NewDirtySet(c.kept), shards) }

func (c *Contents) segments() (sealed []shard.Segment) {
	rows.Load(c.kept, rows.Segments, func(g *shard.Segment) { sealed = append(sealed, *g) })
	return sealed
}

// has needs the accounts sorted.
func (c *Contents) has(a account) bool {
	i, found := slices.BinarySearchFunc(c.accounts, a, account.compare)
	return found && c.accounts[i] == a
}

// CheckAgreement fails if the rows show that a shard has lost data. It asks no leader, since a new one learns that late.
// An audit makes the same checks, in package cut.
func CheckAgreement(shards []Contents) error {
	for id, c := range shards {
		if c.Catalogue().Forgotten {
			return fmt.Errorf("shard %d has lost confirmed data", id)
		}
	}
	return CheckLinks(shards)
}

// CheckLinks fails unless the shards belong together. That is all that a salvage can ask, since one of them may know of a loss.
func CheckLinks(shards []Contents) error {
	var ends []*link.Ends
	founded := foundedWith(shards)
	for id, c := range shards {
		if count := c.Sharding(founded).Count; count != len(shards) {
			return fmt.Errorf("shard %d knows of %d shards, and not of %d", id, count, len(shards))
		}
		slices.SortFunc(c.accounts, account.compare)
		ends = append(ends, c.Links(len(shards)))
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

func foundedWith(shards []Contents) int {
	founded := len(shards)
	for _, c := range shards {
		founded = c.Sharding(founded).Founded
	}
	return founded
}

// checkCredits fails if a payment counts on an account that is missing. It needs the accounts sorted.
func checkCredits(shards []Contents) error {
	sharding := domain.Sharding{Founded: foundedWith(shards), Count: len(shards)}
	for from, c := range shards {
		for _, a := range c.countsOn {
			if to := sharding.Owner(domain.BucketOfAccount(a.id)); !shards[to].has(a) {
				return fmt.Errorf("shard %d has lost account %d in %s, which a payment of shard %d is to credit", to, a.id, a.currency, from)
			}
		}
	}
	return nil
}

// MaxLease returns the longest that a lease of the shard can last.
func (c *Contents) MaxLease() time.Duration { return shard.MaxLeaseOf(c.kept, &c.leases) }

// Describe sets the versions, the generation, the gaps and the ends, from every shard's contents.
func (m *Manifest) Describe(shards []Contents) {
	for _, c := range shards {
		m.Generation = max(m.Generation, c.Generation())
		m.Founded = c.Lineage().Founded
		m.MaxLease = max(m.MaxLease, c.MaxLease())
		k := shard.CatalogueOf(c.kept)
		m.Rehearsal = m.Rehearsal || k.Rehearsal
		m.Floors = append(m.Floors, k.Floor)
		m.Gaps = append(m.Gaps, k.Gaps)
		m.Ends = append(m.Ends, c.end())
		m.EndHashes = append(m.EndHashes, c.hashAt(ledger.PostingsOn(c.kept)))
		current := shard.VersionOf(c.kept)
		if current == 0 {
			continue // it has applied nothing, so any rules will do
		}
		oldest := c.Links(len(shards)).Oldest(current)
		m.OldestVersion = min(cmp.Or(m.OldestVersion, oldest), oldest)
		m.Version = max(m.Version, current)
	}
}
