package provision

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/server/atomicfile"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
)

// recordFile has the folder's record. It is replaced whole at each step.
const recordFile = "recovery.json"

// A record is what a cluster's folder knows of its restore, and how far that has come.
type record struct {
	// Asked and Until are as in Restore.
	Asked string    `json:"asked,omitempty"`
	Until time.Time `json:"until,omitzero"`
	// Follows is the life that served last before the restore.
	Follows Life `json:"follows,omitzero"`
	// Places are those of the clusters before this one, where an old copy of a folder would look.
	Places []string `json:"places,omitempty"`
	// Marks have yet to be left in their places.
	Marks []backup.Mark `json:"marks,omitempty"`

	// LaterActs counts those that the restore has listed, and that an operator has to repeat.
	LaterActs int `json:"later_acts,omitempty"`

	Revocations revocations `json:"revocations,omitempty"`
	// Served is set just before the step of an activation that lets shards serve.
	Served bool `json:"served,omitempty"`
}

// revocations says what is known of those that the earlier clusters made.
type revocations string

const (
	// incomplete means that the folder's list may lack some.
	incomplete revocations = ""
	// registered means that a register has shown the list to have them all.
	registered revocations = "registered"
	// admitting means that an operator has asked for the next activation to let the earlier terminals in.
	admitting revocations = "admitting"
	// admitted follows that activation.
	admitted revocations = "admitted"
)

// record reads it afresh, since another command may have had its turn.
func (f *Folder) record() (r record, _ error) {
	if has, err := f.has(recordFile); err != nil {
		return r, err
	} else if !has {
		return f.recordInOldFiles()
	}
	err := f.readNote(recordFile, &r)
	return r, err
}

// recorded is record for a question that cannot fail. Open refuses a folder whose record is damaged.
func (f *Folder) recorded() record {
	r, _ := f.record() // the zero record admits nobody
	return r
}

func (f *Folder) changeRecord(change func(*record)) error {
	r, err := f.record()
	if err != nil {
		return err
	}
	change(&r)
	text, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(f.Dir, recordFile), append(text, '\n'), 0o600)
}

// oldFiles are those in which releases up to version 3 kept the record. They are read until the first change.
var oldFiles = []string{"ASKED", "FOLLOWS", "FENCE", "PLACES", "REGISTERED", "ADMITTED", "ADMITS", "SERVED"}

func (f *Folder) recordInOldFiles() (r record, _ error) {
	var earlier []backup.Mark
	err := errors.Join(f.readNote("ASKED", &r.Asked), f.readNote("FOLLOWS", &r.Follows), f.readNote("FENCE", &r.Marks), f.readNote("PLACES", &earlier))
	for _, m := range earlier {
		r.Places = append(r.Places, m.Place)
	}
	has := func(name string) bool {
		found, unknown := f.has(name)
		err = errors.Join(err, unknown)
		return found
	}
	switch {
	case has("ADMITS"):
		r.Revocations = admitting
	case has("ADMITTED"):
		r.Revocations = admitted
	case has("REGISTERED"):
		r.Revocations = registered
	}
	r.Served = has("SERVED")
	return r, err
}

// readNote leaves the value as it is if there is no such file.
func (f *Folder) readNote(name string, value any) error {
	path := filepath.Join(f.Dir, name)
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, value)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}
