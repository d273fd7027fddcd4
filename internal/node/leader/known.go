package leader

import (
	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// A credit can be refused only if its account does not exist in its currency.
// Accounts are never closed and never change currency, so once the owning shard
// has said that one exists, that stays true, whoever leads. A credit known to be
// good is not prepared: it travels with the commit. That saves the common
// payment two log rounds of four, and half its messages.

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

type knowledge struct{ newer, older map[fact]struct{} }

func (k *knowledge) learn(f fact) {
	if k.newer == nil || len(k.newer) >= maxKnown/2 {
		k.older = k.newer
		k.newer = map[fact]struct{}{}
	}
	k.newer[f] = struct{}{}
}

func (k *knowledge) has(f fact) bool {
	if _, ok := k.newer[f]; ok {
		return true
	}
	_, ok := k.older[f]
	if ok {
		k.learn(f)
	}
	return ok
}

func blockOf(account domain.AccountID) domain.AccountID { return account - account%blockSize }

// markCertain notes in a proposal which credits need no prepare, because their accounts
// are known to exist. It looks the others up for next time. The choice is logged with the proposal.
func (l *Leader) markCertain(r *call.Pay) {
	r.Certain = 0
	if r.Terms.VoteLater {
		return // an authorisation may stay open for long, and its payees should see it as incoming
	}
	for i, leg := range r.Terms.Legs {
		if leg.Debit() {
			continue
		}
		// A commit cannot be told until its shards have it, and an abort can. So
		// a shard that seems to be down is asked first.
		shard := l.shard.Topology.ShardOfAccount(leg.Account)
		owner := l.Network.Leader(shard).Server
		switch {
		case shard == l.shard.Self || owner == 0 || !l.Network.Alive(owner):
		case l.known.has(fact{blockOf(leg.Account), shard, leg.Currency, true}), l.known.has(fact{leg.Account, shard, leg.Currency, false}):
			r.Certain |= 1 << i
		default:
			l.Tally.Messages++
			l.Network.Send(owner, &peer.AccountLookup{Account: leg.Account, Currency: leg.Currency})
		}
	}
}

// answerLookup needs no proof of leadership, because an account that exists does so for ever.
func (l *Leader) answerLookup(from domain.ServerID, m *peer.AccountLookup) {
	if !l.exists(m.Account, m.Currency) {
		return
	}
	l.Tally.Messages++
	l.Network.Send(from, &peer.AccountFound{AccountLookup: *m, Block: l.hasBlock(m.Account, m.Currency), Cut: l.shard.Cut})
}

func (l *Leader) exists(account domain.AccountID, currency domain.Currency) bool {
	return l.shard.Ledger.Check(domain.Leg{Account: account, Amount: 1, Currency: currency}) == domain.OK
}

// hasBlock reports whether all of this shard's accounts in a block exist. It caches a yes: a new leader
// of another shard sends a lookup for each payment of its backlog, and checking each would take seconds.
func (l *Leader) hasBlock(around domain.AccountID, currency domain.Currency) bool {
	block := fact{blockOf(around), l.shard.Self, currency, true}
	if l.known.has(block) {
		return true
	}
	for i := range domain.AccountID(blockSize) {
		if account := block.first + i; account != 0 && l.shard.Topology.ShardOfAccount(account) == l.shard.Self && !l.exists(account, currency) {
			return false
		}
	}
	l.known.learn(block)
	return true
}

func (l *Leader) receiveAccountFound(from domain.ShardID, m *peer.AccountFound) {
	// The account may have been opened after the sender's cut. If a commit that
	// relied on it came before ours, a backup would owe a credit to no account.
	l.next.entry.Cut = max(l.next.entry.Cut, m.Cut)
	if m.Block {
		l.known.learn(fact{blockOf(m.Account), from, m.Currency, true})
	} else {
		l.known.learn(fact{m.Account, from, m.Currency, false})
	}
}
