package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/amount"
	"github.com/tollgate-clearing/tollgate/internal/ops/accountfile"
	"github.com/tollgate-clearing/tollgate/internal/ops/payroll"
)

const payrollHelp = `With --file, pay each line of a CSV file: ACCOUNT,AMOUNT[,REFERENCE], or columns with those headings.
The total is reserved first, and if it is not there nobody is paid. A fee or a voter that is required of your member
is added. The run is recorded in FILE.run, so the same command resumes it, tries again the lines that aborted, and
never pays a line twice. --timeout is for each answer. A gateway's credentials are much faster than a terminal's.`

// payFile exits as pay does, by the worst of its lines.
func (r *run) payFile(t *termFlags) error {
	order, err := r.readOrder(t)
	if err != nil {
		return err
	}
	if target, err := os.Readlink(t.file); err == nil && !begun(t.file) {
		return fmt.Errorf("%s is a link to %s, which may have been paid under its own name: give that name", t.file, target)
	}
	// Saving the file again replaces it, so its record is locked too. The second release locks only the file.
	for _, path := range []string{t.file, recordOf(t.file)} {
		file, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
			return fmt.Errorf("%s cannot be locked, so another run may be paying it: %w", t.file, err)
		}
	}
	var draw func(uint64)
	payer := payroll.Payer{Client: r.Client, Order: order, RecordPath: recordOf(t.file), Patience: r.timeout}
	payer.Reserved = func(hold client.PaymentID, total, fees int64, lines int) {
		r.note("reserved %s for %d lines, as %s", money(total, order.Currency), lines, hold)
		if fees != 0 {
			r.note("%s of that is the required fee", money(fees, order.Currency))
		}
	}
	payer.Progress = func(done, of int) {
		if done == 1 {
			draw = progressBar(os.Stderr, uint64(of))
		}
		if done == of || done%(1+of/200) == 0 {
			draw(uint64(done))
		}
	}
	results, err := payer.Run(r.cmd.Context())
	return r.reportPayroll(&payer.Order, results, err)
}

func recordOf(path string) string { return path + ".run" }

func begun(path string) bool { return payroll.Begun(recordOf(path)) }

func (r *run) readOrder(t *termFlags) (payroll.Order, error) {
	order := payroll.Order{From: t.from, Shared: t.terms}
	account, err := r.Account(r.ctx, t.from)
	if err != nil {
		return order, err
	}
	order.Currency = account.Currency
	if t.currency != "" && t.currency != account.Currency {
		return order, fmt.Errorf("--currency is %s, and account %d is in %s", t.currency, t.from, account.Currency)
	}
	notation := amount.Notation{Unit: t.unit, Mark: t.mark}
	if _, err := os.Stat(recordOf(t.file)); err == nil {
		order.EarlierLines, _ = accountfile.ReadAsEarlier(t.file, account.Currency, notation) // if that fails, no earlier release began it
	}
	file, err := accountfile.ReadPayroll(t.file, account.Currency, notation)
	if err != nil && len(order.EarlierLines) > 0 && begun(t.file) {
		file.Lines = order.EarlierLines // the record refuses any but its own
	} else if err != nil {
		return order, err
	}
	if doubt := cmp.Or(file.Doubt, file.CheckPayer(t.from)); doubt != nil && !begun(t.file) {
		return order, fmt.Errorf("%s: %w", t.file, doubt)
	}
	if len(file.Ignored) > 0 {
		r.note("these columns are ignored: %q", file.Ignored)
	}
	r.noteSkipped(t.file, file.Skipped)
	order.Lines = file.Lines
	order.Shared.Voters, err = parseAll(t.voters, client.ParseParty)
	return order, err
}

// A paidLine is what is printed of a line. Its state is committed, aborted, unknown, or unpaid if it was never sent.
// The reason of an unpaid one is why the total could not be reserved.
type paidLine struct {
	payroll.Line
	State  string           `json:"state"`
	Reason client.Code      `json:"reason,omitzero"`
	ID     client.PaymentID `json:"id,omitzero"`
}

func (r *run) reportPayroll(order *payroll.Order, results []payroll.Result, failure error) error {
	lines, count := make([]paidLine, len(results)), map[string]int{}
	unreserved, short := errors.AsType[payroll.NotReserved](failure)
	var paid, earlier int64
	for i, result := range results {
		line := paidLine{order.Lines[i], cmp.Or(result.State.String(), "unknown"), result.Reason, result.ID}
		if problem, refused := errors.AsType[*client.Error](result.Err); refused {
			line.Reason = problem.Code
		} else if result.State == 0 {
			line.State = "unpaid"
			line.Reason = unreserved.Reason
		}
		if result.Committed() {
			paid += line.Amount
		}
		if result.Committed() && result.Earlier {
			earlier++
		}
		lines[i] = line
		count[line.State]++
	}
	if short {
		failure = exit{exitAborted, fmt.Errorf("the total could not be reserved (%s): %s", unreserved.Reason.String(), reason(unreserved.Payment))}
	} else if count["unpaid"] == len(lines) {
		return failure
	}
	err := printRows(r, lines, "LINE\tACCOUNT\tAMOUNT\tSTATE\tPAYMENT", func(l paidLine) string {
		state := l.State
		if l.Reason != 0 {
			state += " (" + l.Reason.String() + ")"
		}
		return fmt.Sprintf("%d\t%d\t%s\t%s\t%s", l.Number, l.Account, money(l.Amount, order.Currency), state, idOrNothing(l.ID))
	})
	r.note("%d of %d lines are paid, with %s", count["committed"], len(lines), money(paid, order.Currency))
	if earlier > 0 {
		r.note("an earlier run began %d of those, and none was paid twice", earlier)
	}
	switch {
	case errors.Is(failure, client.Lost):
		return exit{exitUnknown, fmt.Errorf("%w\nA line that is lost may have been paid before a restore, so no run pays it again: resolve it with the operator", failure)}
	case failure != nil && !short:
		return exit{exitUnknown, fmt.Errorf("%w\nSome money may still be reserved, and some lines may yet commit. Repeat the command to go on", failure)}
	case failure == nil && count["aborted"] > 0:
		failure = exit{exitAborted, fmt.Errorf("the other %d aborted, and their money is free again: repeat the command to try only those", count["aborted"])}
	}
	return cmp.Or(err, failure)
}
