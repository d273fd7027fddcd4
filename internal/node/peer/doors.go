package peer

import "slices"

// A machine that is only a door faces the terminals, and is the likeliest to be broken into. The others take its word for who
// its callers are, so its thief can act as any terminal. They take it for nothing else: not the version, the time, or an operator's call.
// It has no replica, so readLetters and takeReport already leave out all that it says in one's name, and Receive all that it relays.

// aDoorMaySend reports whether a message is one that serves a terminal, or tells a door whom to admit.
func aDoorMaySend(message Message) bool {
	switch m := message.(type) {
	case *Ask:
		return !m.Call.Caller.Operator()
	case *HistoryAsk:
		return !m.Call.Caller.Operator()
	case *Presence, *Watch, *ReceiptWanted, *Subscribe, *Check, *AdmissionQuery, *RevocationQuery:
		return true
	}
	return false
}

func (d *Delivery) dropWhatNoDoorSends() {
	d.Letters = slices.DeleteFunc(d.Letters, func(l Letter) bool { return !aDoorMaySend(l.Message) })
}
