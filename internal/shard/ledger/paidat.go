package ledger

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// PaidAt returns the Clock at which an order was last paid, or 0 if its payment is open, or is from before version 3. It also returns the order's time.
func (l *Ledger) PaidAt(o Order) (domain.IDTime, time.Duration) {
	var row OrderRow
	l.dirty.Get(o.key(), &row)
	return row.Paid, row.Within
}
