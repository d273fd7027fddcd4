package call

import (
	"cmp"
	"strconv"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// An ActList is one of a shard's two lists of acts. They are kept apart so that
// a member, however often it changes its delegates, cannot bury what operators did.
type ActList uint8

// The lists.
const (
	ByOperators ActList = iota // every call of an operator's that was carried out
	ByMembers                  // every change that a member made to its delegates or confinements
)

// An Act is a call that a shard carried out and keeps for ever.
type Act struct {
	Number uint64 // in its list on its shard, from 1
	At     domain.WallTime
	Call
}

// Acts are a page of one list, oldest first.
type Acts struct {
	Acts  []Act
	Count uint64 // of the whole list
	// Cursor is the After that reads on from this page.
	Cursor uint64
}

// A restore gives the numbers of lost acts to others, so a cursor names the life that gave it out. Its top two bits tell it from a number.
const actCursorMark = 1 << 62

// EndIn gives a cursor to a page that follows the act numbered after.
func (a *Acts) EndIn(life domain.Generation, after uint64) {
	a.Cursor = actCursorMark | domain.CursorAt(life, min(after, a.Count)+uint64(len(a.Acts)))
}

// Place returns the number of the act to read after. It reports false for a cursor of another life.
func (r *ListActs) Place(life domain.Generation) (after uint64, ok bool) {
	if r.After/actCursorMark != 1 {
		return r.After, true
	}
	of, after := domain.SplitCursor(r.After - actCursorMark)
	return after, of == life
}

// ListActs is answered with *Acts.
type ListActs struct {
	OnShard
	List  ActList
	After uint64 // the last page's cursor, or the number of an act
}

func (r *ListActs) Check(caller domain.TerminalID) *domain.Problem {
	return cmp.Or(operatorsOnly(caller),
		refuseIf(r.List > ByMembers, domain.Malformed, "there is no such list: ask for the operators' or the members'"))
}

// OnServer reports what an operator did to one server. The server has done it
// already, perhaps while no shard had a leader, so a shard only keeps the record.
// Such a request is answered with a *domain.Done.
type OnServer struct {
	OnShard
	Server domain.MachineID
	// Version is that of the server's state which the act replaced. No two acts share one.
	Version uint64
	DoneAt  domain.WallTime // by that server's clock
}

// A ServerAct is a request that embeds OnServer.
type ServerAct interface {
	Request
	Where() *OnServer
}

// Where makes a request a ServerAct.
func (r *OnServer) Where() *OnServer { return r }

func (r *OnServer) Check(caller domain.TerminalID) *domain.Problem { return operatorsOnly(caller) }

// OnReplica says which shard an act was about, since any may keep its record.
type OnReplica struct{ ShardID SomeShard }

// About sets that.
func (r *OnReplica) About(shard domain.ShardID) { r.ShardID = SomeShard(shard) + 1 }

// SomeShard is a shard's number plus one. It is zero in the acts from before version 3.
type SomeShard uint32

func (s SomeShard) String() string { return strconv.Itoa(int(s) - 1) }

func (r *OnReplica) fields(c *codec.Coder) {
	if c.Version >= version.Third {
		codec.Uint(c, &r.ShardID)
	}
}

type (
	// Drain sends a server's leadership and terminals elsewhere, or ends that.
	Drain struct {
		OnServer
		Undo bool
	}
	// HandOver passes a server's leadership on.
	HandOver struct {
		OnServer
		OnReplica
		Successor domain.MachineID // or 0 for the most up to date
	}
	// Vouch says that a server's disk is the true one. Only the first release set AcceptLoss, to let a shard go on without its lost disks.
	Vouch struct {
		OnServer
		OnReplica
		AcceptLoss bool
	}
)

func (a *Act) Fields(c *codec.Coder) {
	codec.Uint(c, &a.Number)
	codec.Int(c, &a.At)
	a.Call.Fields(c)
}

func (a *Acts) Fields(c *codec.Coder) {
	codec.Slice(c, &a.Acts)
	codec.Uint(c, &a.Count)
	codec.Uint(c, &a.Cursor)
}

func (r *ListActs) Fields(c *codec.Coder) {
	codec.Uint(c, &r.To)
	codec.Uint(c, &r.List)
	codec.Uint(c, &r.After)
}

func (r *OnServer) Fields(c *codec.Coder) {
	codec.Uint(c, &r.To)
	codec.Uint(c, &r.Server)
	codec.Uint(c, &r.Version)
	codec.Int(c, &r.DoneAt)
}

func (r *Drain) Fields(c *codec.Coder) {
	r.OnServer.Fields(c)
	c.Bool(&r.Undo)
}

func (r *HandOver) Fields(c *codec.Coder) {
	r.OnServer.Fields(c)
	codec.Uint(c, &r.Successor)
	r.OnReplica.fields(c)
}

func (r *Vouch) Fields(c *codec.Coder) {
	r.OnServer.Fields(c)
	c.Bool(&r.AcceptLoss)
	r.OnReplica.fields(c)
}
