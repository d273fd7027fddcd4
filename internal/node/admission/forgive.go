package admission

import "time"

// ForgiveDebts is for when a budget has changed. Debts are counted in time, so one
// that was run up on a small budget would otherwise outlast that budget, by hours.
func (q *Queue[T]) ForgiveDebts(now time.Duration) {
	for _, m := range q.members.All() {
		for class := range m.spent {
			m.spent[class].Forgive(now, burst)
		}
	}
	q.pardons++ // there are too many accounts to visit, so each takes its pardon when it is next used
}

func (a *account) pardon(pardons uint32, now time.Duration) {
	if a.pardons != pardons {
		a.pardons = pardons
		a.saved.Forgive(now, savedFor)
	}
}
