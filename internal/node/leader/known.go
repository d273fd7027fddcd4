package leader

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
)

// A credit can be refused only if its account does not exist in its currency, or is closing or screened.
// Once the owning shard has said that an account takes credits, it goes on taking ours until we
// have answered its commit.Closing, whoever leads. A credit known to be good is not prepared:
// it travels with the commit. That saves the common payment two log rounds of four, and half its messages.
//
// Invariant (atomicity): no fact here is older than a closing of its account that this shard has applied.

const (
	// Accounts tend to be opened in runs, so an answer covers the whole block
	// around an account if it can.
	blockSize = 4096
	// maxKnown bounds the memory. When it is reached, the older half is forgotten.
	maxKnown = 500_000
)

// A fact is that an account exists in a currency, or that all of a shard's in a block do.
type fact struct {
	first    domain.AccountID
	shard    domain.ShardID
	currency domain.Currency
	block    bool
}

// knowledge has, for each block, those of its accounts that are closing, closed or screened, in rising order.
type knowledge struct{ newer, older map[fact][]domain.AccountID }

func (k *knowledge) learn(f fact, except []domain.AccountID) {
	if k.newer == nil || len(k.newer) >= maxKnown/2 {
		k.older = k.newer
		k.newer = map[fact][]domain.AccountID{}
	}
	k.newer[f] = except
}

// has reports whether a fact is known, and is true of an account.
func (k *knowledge) has(f fact, account domain.AccountID) bool {
	except, ok := k.newer[f]
	if !ok {
		except, ok = k.older[f]
		if ok {
			k.learn(f, except)
		}
	}
	_, excepted := slices.BinarySearch(except, account)
	return ok && !excepted
}

// forget drops whatever is known of an account that is closing.
func (l *Leader) forget(m *commit.Closing) {
	shard := l.shard.Topology.ShardOfAccount(m.Account)
	for _, f := range []fact{{blockOf(m.Account), shard, m.Currency, true}, {m.Account, shard, m.Currency, false}} {
		delete(l.known.newer, f)
		delete(l.known.older, f)
	}
}

func blockOf(account domain.AccountID) domain.AccountID { return account - account%blockSize }

// markCertain notes in a proposal which credits need no prepare, because their accounts
// are known to exist. It looks the others up for next time. The choice is logged with the proposal.
func (l *Leader) markCertain(r *call.Pay) {
	r.Certain = 0
	if r.Terms.VoteLater {
		return // an authorisation may stay open for long: its payees should see it as incoming, and a guarded account may refuse it
	}
	for i, leg := range r.Terms.Legs {
		if leg.Debit() {
			continue
		}
		// A commit cannot be told until its shards have it, and an abort can. So
		// a shard that seems to be down is asked first.
		shard := l.shard.Topology.ShardOfAccount(leg.Account)
		owner := l.prospect(shard).leader
		switch {
		case shard == l.shard.Self || owner == 0:
		case l.known.has(fact{blockOf(leg.Account), shard, leg.Currency, true}, leg.Account), l.known.has(fact{leg.Account, shard, leg.Currency, false}, leg.Account):
			r.Certain |= 1 << i
		default:
			l.Tally.Messages++
			l.Network.SendToReplica(owner, &peer.AccountLookup{Account: leg.Account, Currency: leg.Currency})
		}
	}
}

// answerLookup needs no proof of leadership: if the answer is out of date, a Closing follows it or has shown that.
func (l *Leader) answerLookup(from domain.ReplicaID, m *peer.AccountLookup) {
	if l.checkCredit(m.Account, m.Currency) != domain.OK {
		return
	}
	found := &peer.AccountFound{AccountLookup: *m, Block: l.hasBlock(m.Account, m.Currency), Cut: l.shard.Cut, Clock: l.shard.Catalogue.IDClock, Closings: l.shard.Closings(l.shard.Self), Splits: l.splits()}
	if found.Block {
		found.Except = l.known.newer[fact{blockOf(m.Account), l.shard.Self, m.Currency, true}]
	}
	l.Tally.Messages++
	l.Network.SendToReplica(from, found)
}

func (l *Leader) checkCredit(account domain.AccountID, currency domain.Currency) domain.Code {
	return l.shard.Ledger.CheckUnprepared(domain.Leg{Account: account, Amount: 1, Currency: currency})
}

// hasBlock reports whether all of this shard's accounts in a block exist. It caches a yes: a new leader
// of another shard sends a lookup for each payment of its backlog, and checking each would take seconds.
func (l *Leader) hasBlock(around domain.AccountID, currency domain.Currency) bool {
	block := fact{blockOf(around), l.shard.Self, currency, true}
	if l.known.has(block, around) {
		return true
	}
	var closing []domain.AccountID
	for i := range domain.AccountID(blockSize) {
		account := block.first + i
		if account == 0 || l.shard.Topology.ShardOfAccount(account) != l.shard.Self {
			continue
		}
		switch l.checkCredit(account, currency) {
		case domain.OK:
		case domain.AccountClosed, domain.RequirementUnmet:
			closing = append(closing, account)
		default:
			return false
		}
	}
	l.known.learn(block, closing)
	return true
}

func (l *Leader) receiveAccountFound(from domain.ShardID, m *peer.AccountFound) {
	if m.Splits > l.splits() { // its block lacks accounts that this shard takes to be there
		return
	}
	if m.Closings < l.shard.Closings(from) { // a Closing has overtaken it
		return
	}
	// The account may have been opened after the sender's cut. If a commit that
	// relied on it came before ours, a backup would owe a credit to no account.
	l.comeAfter(m.Cut, m.Clock)
	if m.Block {
		l.known.learn(fact{blockOf(m.Account), from, m.Currency, true}, m.Except)
	} else {
		l.known.learn(fact{m.Account, from, m.Currency, false}, nil)
	}
}
