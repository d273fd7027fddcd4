package call

// A Class says how a call is admitted.
type Class uint8

// The classes.
const (
	// Finishing calls end or keep up work that has been admitted already. They are outside the
	// window that a client is told of, go before their member's other calls, and need no budget.
	Finishing Class = iota
	// A Proposal starts a payment.
	Proposal
	// Other calls read, acquire, or change a setting.
	Other
	// Control is whatever an operator asks. Its changes go before all else, and its reads take turns with members.
	Control
)

// Class returns the class that a call claims by its kind. A door takes its word, since the claim
// can only move it ahead of its caller's own calls. A leader treats a false claim as Other.
func (k Call) Class() Class {
	if k.Caller.Operator() {
		return Control
	}
	switch r := k.Request.(type) {
	case *Vote, *Cancel, *Await, *Renew, *Release:
		return Finishing
	case *Pay:
		if len(r.Terms.Fences) > 0 { // its lease is running out, and others may be waiting
			return Finishing
		}
		return Proposal
	}
	return Other
}
