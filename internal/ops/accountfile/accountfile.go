// Package accountfile reads a file of accounts to open or to pay, as a person types it or a spreadsheet saves it.
// Neither can be undone, so the whole file is checked first, and nothing in it is guessed.
package accountfile

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/amount"
	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A File is what was read.
type File struct {
	Runs []client.AccountRun
	// Ignored are the headings of columns that say nothing about an opening.
	Ignored []string
	// Skipped are the lines that are titles, comments or the rest of a cell.
	Skipped []int
}

// A lineError is a mistake on one line.
type lineError struct {
	line int
	error
}

// Read reads a file that has at least one account, and none twice.
func Read(path string, notation amount.Notation) (File, error) {
	return readFile(path, func(data []byte) (File, error) { return parse(data, notation) })
}

func readFile[T any](path string, parse func([]byte) (T, error)) (none T, _ error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return none, err
	}
	file, err := parse(data)
	if at, ok := errors.AsType[lineError](err); ok {
		return none, fmt.Errorf("%s:%d: %w", path, at.line, err)
	}
	if err != nil {
		return none, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

func parse(data []byte, notation amount.Notation) (File, error) {
	l, rows, err := accounts.read(data, notation)
	if err != nil {
		return File{}, err
	}
	if err := l.checkIgnored(); err != nil {
		return File{}, err
	}
	file := File{Runs: make([]client.AccountRun, 0, len(rows)), Ignored: l.ignored, Skipped: l.skipped}
	spans := make([]span, 0, len(rows))
	for _, row := range rows {
		run, err := l.run(row.cells)
		if err != nil {
			return File{}, l.refuse(row, rows, err)
		}
		if run.Count > 0 {
			file.Runs = append(file.Runs, run)
			spans = append(spans, span{first: run.First, end: run.First + run.Count, line: row.line})
		}
	}
	if len(file.Runs) == 0 {
		return File{}, errors.New("it has no accounts: " + rowHelp)
	}
	return file, checkApart(spans)
}

// A span is the accounts of one line.
type span struct {
	first, end uint64
	line       int
}

func checkApart(spans []span) error {
	slices.SortFunc(spans, func(a, b span) int { return cmp.Or(cmp.Compare(a.first, b.first), a.line-b.line) })
	for i, s := range spans[1:] {
		if before := spans[i]; s.first < before.end {
			return lineError{s.line, fmt.Errorf("account %d is also on line %d: give each account once", s.first, before.line)}
		}
	}
	return nil
}

// Check applies the servers' rules, which would refuse a run only once those before it had been opened.
func Check(run client.AccountRun) error {
	if run.First > math.MaxUint64-run.Count {
		return fmt.Errorf("the accounts are out of range: the last number is %d", uint64(math.MaxUint64-1))
	}
	if run.Count == 0 {
		return nil
	}
	first := domain.AccountRun{First: domain.AccountID(run.First), Count: 1}
	first.Owner = domain.MemberID(run.Owner)
	first.Currency = domain.CurrencyOf(run.Currency)
	first.Floor = run.Floor
	first.Opening = run.OpeningBalance
	for _, member := range run.Delegates {
		first.Delegates = append(first.Delegates, domain.MemberID(member))
	}
	if problem := call.CheckRun(first); problem != nil {
		return &client.Error{Code: client.Code(problem.Reason), Message: problem.Message}
	}
	return nil
}
