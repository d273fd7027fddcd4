// Package cutpart is a server's share of an audit. It checks and sums one replica's
// part of a cut, so that the rows stay where they are. Package cut compares the sums.
package cutpart

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
	"github.com/tollgate-clearing/tollgate/internal/shard/link"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const (
	// MaxHolds is how many of a shard's holds are checked. One that has been
	// stuck soon becomes the oldest.
	MaxHolds = 1024
	// maxFindings is how many of a shard's findings are put into words.
	maxFindings = 20
)

// A Part is one replica's part of a cut. Its methods run on that replica's server.
type Part struct {
	Shard    domain.ShardID
	Topology *domain.Topology
	// Disk may have the rows of the last few sealed segments. Lender has the others.
	Disk   rows.RangeDisk
	Lender history.Lender
	// Sources tell this replica's files from the archive's copies. They may be nil if nothing is archived.
	Sources *history.Sources
	// Pause is called before each read of a file, which fails if it does.
	Pause func() error
}

// Summary returns what other shards must know to sum their parts.
func (p Part) Summary() *pb.CutSummary {
	out, ends := new(pb.CutSummary), link.Load(rows.NewDirtySet(p.Disk), p.Topology.Shards())
	for other := range domain.ShardID(p.Topology.Shards()) {
		out.Links = append(out.Links, &pb.LinkCursors{Applied: ends.Applied(other), AppliedSum: uint64(ends.AppliedSum(other)),
			Acknowledged: ends.Trimmed(other), Queued: ends.Last(other)})
	}
	out.Forgotten = shard.CatalogueOf(p.Disk).Forgotten
	out.Credited = p.credited()
	commit.ScanHolds(p.Disk, func(id domain.PaymentID) {
		if len(out.Holds) < MaxHolds {
			out.Holds = append(out.Holds, &pb.Hold{Shard: uint32(p.Shard), Payment: codec.Append(nil, &id)})
		}
	})
	return out
}

// credited lists the accounts that open payments count on, each once.
func (p Part) credited() (accounts []*pb.CreditedAccount) {
	listed := map[domain.Leg]bool{}
	rows.Load(p.Disk, rows.Open, func(payment *commit.Payment) {
		for _, credit := range payment.CountsOn() {
			if account := (domain.Leg{Account: credit.Account, Currency: credit.Currency}); !listed[account] {
				listed[account] = true
				accounts = append(accounts, &pb.CreditedAccount{Account: uint64(credit.Account), Currency: credit.Currency.String()})
			}
		}
	})
	return accounts
}

// sums is the answer to a SumCutRequest in the making.
type sums struct {
	Part
	*pb.CutSums
	money map[string]*money // by currency

	withSealed bool
	// Unless the sealed rows are read, they are the postings through this one, and have this tally.
	unread uint64
	tally  shard.Tally

	lineage shard.Lineage
	left    map[domain.AccountID]bool // whose openings have been found
}

type money struct {
	balances, onItsWay domain.Sum
	created            map[domain.TerminalID]*created // by operator
}

// Sum checks what a shard can check alone, and sums what it cannot.
func (p Part) Sum(in *pb.SumCutRequest) (*pb.CutSums, error) {
	shards := p.Topology.Shards()
	if len(in.Delivered) != shards {
		return nil, malformed("delivered")
	}
	s := &sums{Part: p, money: map[string]*money{}, withSealed: in.WithSealed, lineage: shard.LineageOf(p.Disk), left: map[domain.AccountID]bool{},
		CutSums: new(pb.CutSums)}
	if len(in.Credited) > 0 {
		return s.CutSums, s.findLost(in.Credited)
	}
	if !in.WithSealed {
		s.unread = shard.CatalogueOf(p.Disk).Sealed.Postings
		s.addTallies()
	}
	for _, hold := range in.Holds {
		var id domain.PaymentID
		if codec.Decode(hold.Payment, &id) != nil || hold.Shard >= uint32(shards) {
			return nil, malformed("holds")
		}
		if !commit.MayHold(p.Disk, id, domain.ShardID(hold.Shard), in.Delivered[hold.Shard]) {
			s.find("shard %d still holds money for payment %s, which is over or unknown here", hold.Shard, id)
		}
	}
	if in.Ledger {
		s.checkChain()
		s.sumAccounts()
	} else {
		s.sumLinks(in.Delivered)
		s.sumPayments(in.Delivered)
	}
	for _, currency := range slices.Sorted(maps.Keys(s.money)) {
		s.Money = append(s.Money, s.money[currency].out(currency))
	}
	return s.CutSums, nil
}

func (m *money) out(currency string) *pb.Money {
	out := &pb.Money{Currency: currency, Balances: m.balances.String(), OnItsWay: m.onItsWay.String()}
	for _, operator := range slices.Sorted(maps.Keys(m.created)) {
		c := m.created[operator]
		out.Created = append(out.Created, &pb.Created{Operator: operator.Number(), Accounts: c.accounts, Opening: c.opening.String(), Overdraft: c.overdraft.String()})
	}
	return out
}

func malformed(field string) error {
	return domain.Refuse(domain.Malformed, "the field %q does not fit this cluster: use tollgate audit of the servers' release", field)
}

func (s *sums) find(format string, args ...any) {
	s.FindingCount++
	if len(s.Findings) < maxFindings {
		s.Findings = append(s.Findings, fmt.Sprintf(format, args...))
	}
}

func (s *sums) in(currency domain.Currency) *money {
	m := s.money[string(currency[:])]
	if m == nil {
		m = &money{created: map[domain.TerminalID]*created{}}
		s.money[currency.String()] = m
	}
	return m
}

// findLost looks for accounts that other shards know this one to have had.
func (s *sums) findLost(credited []*pb.CreditedAccount) error {
	accounts := ledger.Load(rows.NewDirtySet(s.Disk))
	for _, c := range credited {
		credit := domain.Leg{Account: domain.AccountID(c.Account)}
		if len(c.Currency) != len(credit.Currency) {
			return malformed("credited")
		}
		copy(credit.Currency[:], c.Currency)
		if accounts.Lacks(credit) {
			s.find("it has lost account %d in %s, which a payment of another shard is to credit", credit.Account, credit.Currency)
		}
	}
	return nil
}

func (s *sums) sumLinks(delivered []uint64) {
	ends := link.Load(rows.NewDirtySet(s.Disk), len(delivered))
	s.SentSums = make([]uint64, len(delivered))
	for to := range domain.ShardID(len(delivered)) {
		if ends.Trimmed(to) <= delivered[to] && delivered[to] <= ends.Last(to) {
			s.SentSums[to] = uint64(ends.SentSum(to, delivered[to]))
		}
	}
}

func (s *sums) sumPayments(delivered []uint64) {
	s.LegsFor = make([]uint64, s.Topology.Shards())
	payments, committed := s.scanLegs(s.withSealed, delivered, func(l leg, on domain.ShardID, onItsWay bool) {
		if onItsWay {
			m := s.in(l.Currency)
			m.onItsWay = m.onItsWay.Plus(domain.SumOf(l.Amount))
		} else {
			s.LegsFor[on] += l.Hash()
		}
	})
	s.Payments = s.tally.Payments + payments
	s.Committed = s.tally.Committed + committed
	s.SealedLegs = s.tally.Legs
}

// scanLegs visits the legs of the payments that this shard has committed.
func (p Part) scanLegs(withSealed bool, delivered []uint64, visit func(l leg, on domain.ShardID, onItsWay bool)) (payments, committed uint64) {
	p.scanPayments(withSealed, delivered, func(r *commit.Record, awaited []domain.ShardID) {
		payments++
		if r.State != domain.Committed {
			return
		}
		committed++
		for _, l := range r.Posted() {
			on := p.Topology.ShardOfAccount(l.Account)
			visit(leg{Payment: r.ID, Account: l.Account, Amount: l.Amount, Currency: l.Currency}, on, slices.Contains(awaited, on))
		}
	})
	return payments, committed
}
