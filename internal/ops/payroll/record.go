package payroll

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/text/width"

	"github.com/tollgate-clearing/tollgate/internal/server/atomicfile"
)

// A record is what is stored of a payroll. Its file is only appended to, and the first entry that gives
// a round decides that round's ids. So runs that overlap all send the same payments.
type record struct {
	path   string
	order  string
	rounds []round
}

// An entry is one JSON value in the file.
type entry struct {
	// Order is a hash, so that the ids are never sent with other terms.
	Order string `json:"order"`
	// First is how many rounds come before these.
	First  int     `json:"first,omitzero"`
	Rounds []round `json:"rounds"`
}

// hash leaves out the lines' numbers, so a file may be saved again in another way.
func (o *Order) hash(member uint32) string {
	h := sha256.New()
	fmt.Fprintf(h, "%d %d %s %v %d %q %q\n", member, o.From, o.Currency, o.Shared.Voters, o.Shared.VoteTimeout, o.Shared.Memo, o.Shared.Reference)
	for _, line := range o.Lines {
		fmt.Fprintf(h, "%d %d %q\n", line.Account, line.Amount, line.Reference)
	}
	return hex.EncodeToString(h.Sum(nil))
}

// narrowed is the order as the second release read it, with wide and narrow letters in their usual width.
func (o Order) narrowed() Order {
	o.Lines = slices.Clone(o.Lines)
	for i, line := range o.Lines {
		o.Lines[i].Reference = width.Fold.String(line.Reference)
	}
	return o
}

var errOtherOrder = errors.New("it is the record of a run with other lines or flags, or by another member: " +
	"repeat that run exactly to see who was paid, and put new payments in a file with another name")

// Begun reports whether a record shows that some payment may have been sent. So it does if it cannot be read, which a run will report.
func Begun(recordPath string) bool {
	data, err := os.ReadFile(recordPath)
	for entries := json.NewDecoder(bytes.NewReader(data)); err == nil; {
		var e entry
		err = entries.Decode(&e)
		if slices.ContainsFunc(e.Rounds, func(r round) bool { return r.Reserved }) {
			return true
		}
	}
	return err != io.EOF && !errors.Is(err, fs.ErrNotExist)
}

// load reads the file again.
func (r *record) load() error {
	data, err := os.ReadFile(r.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	rounds, err := r.parse(data)
	if err != nil {
		return fmt.Errorf("%s: %w", r.path, err)
	}
	for n, known := range r.rounds {
		if n >= len(rounds) || rounds[n].Hold != known.Hold || known.Reserved && !rounds[n].Reserved {
			return fmt.Errorf("%s was removed or replaced during the run, and lacks the reservation %s: put it back before you repeat the command", r.path, known.Hold)
		}
	}
	r.rounds = rounds
	return nil
}

func (r *record) parse(data []byte) (rounds []round, _ error) {
	for entries := json.NewDecoder(bytes.NewReader(data)); ; {
		var e entry
		switch err := entries.Decode(&e); {
		case err == io.EOF:
			return rounds, nil
		case err == io.ErrUnexpectedEOF:
			return nil, errors.New("it is cut short: use a whole copy, or remove its last line if the machine or its disk failed as that was written")
		case err != nil:
			return nil, err
		case e.Order != r.order:
			return nil, errOtherOrder
		case e.First < 0 || e.First > len(rounds):
			return nil, errors.New("it lacks a line: use a whole copy")
		}
		for i, given := range e.Rounds {
			if n := e.First + i; n == len(rounds) {
				rounds = append(rounds, given)
			} else if given.Reserved && given.Hold == rounds[n].Hold {
				rounds[n].Reserved = true
			}
		}
	}
}

// offer stores round n, and loads the record again. That has another round n if another run came first.
func (r *record) offer(n int, offered round) error {
	file, err := os.OpenFile(r.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	err = json.NewEncoder(file).Encode(entry{r.order, n, []round{offered}})
	if err := errors.Join(err, file.Sync(), file.Close(), atomicfile.SyncFolder(filepath.Dir(r.path))); err != nil {
		return err
	}
	return r.load()
}

// lastSent returns the last round in which a line may have been sent, or nil.
func (r *record) lastSent(line int) *round {
	for n := len(r.rounds) - 1; n >= 0; n-- {
		if round := &r.rounds[n]; round.Reserved && round.has(line) {
			return round
		}
	}
	return nil
}
