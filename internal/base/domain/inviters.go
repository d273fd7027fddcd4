package domain

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
)

// Inviters are the members whose payments may name a terminal as a voter, signer or holder.
// A list that has been emptied is kept, because its version must go on refusing late calls.
type Inviters struct {
	Terminal TerminalID
	Members  []MemberID // in rising order; none means anyone
	Version  Revision
}

// Accept reports whether a member may invite the terminal.
func (i Inviters) Accept(member MemberID) bool {
	_, listed := slices.BinarySearch(i.Members, member)
	return listed || len(i.Members) == 0
}

func (i *Inviters) Fields(c *codec.Coder) {
	i.Terminal.Fields(c)
	codec.Uints(c, &i.Members)
	codec.Uint(c, &i.Version)
}
