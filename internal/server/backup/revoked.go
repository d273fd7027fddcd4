package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/atomicfile"
)

// RevokedFile, in a data folder, a bundle or a cluster's folder, lists who has been revoked, one to a line, as in 12.3.
// A backup lacks the revocations that came after it, and a restore takes them from these files.
const RevokedFile = "revoked.txt"

// revokedHeading marks a list that a program adds to. Its last line, if it has no end, was cut short by a crash.
const revokedHeading = "# Revoked in Tollgate cluster "

// completeLine marks the list of a server whose shard lacks no revocation of an earlier cluster.
const completeLine = "# No restore has left this list with a gap."

// A RevokedList is such a file.
type RevokedList struct {
	// Cluster is empty if a person wrote the list.
	Cluster   string
	Terminals []domain.TerminalID
	// CutShort is the last line of a program's list, if that has no end. It is not among the terminals.
	CutShort string
	// Complete is set if a server wrote it, and was not still waiting for the revocations that a restore lost.
	Complete bool
}

// ReadRevoked passes over empty lines and comments.
func ReadRevoked(path string) (list RevokedList, _ error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return list, err
	}
	for whole := range strings.Lines(string(text)) {
		line := strings.TrimSpace(whole)
		if cluster, is := strings.CutPrefix(line, revokedHeading); is {
			list.Cluster = cluster
		}
		list.Complete = list.Complete || line == completeLine
		if line == "" || line[0] == '#' {
			continue
		}
		if list.Cluster != "" && !strings.HasSuffix(whole, "\n") {
			list.CutShort = line
			break
		}
		left, right, _ := strings.Cut(line, ".")
		member, memberErr := strconv.ParseUint(left, 10, 32)
		number, numberErr := strconv.ParseUint(right, 10, 32)
		if memberErr != nil || numberErr != nil || number == 0 {
			return list, fmt.Errorf("%s: %.40q names no terminal: mend or delete that line", path, line)
		}
		list.Terminals = append(list.Terminals, domain.Terminal(domain.MemberID(member), uint32(number)))
	}
	return list, nil
}

// A RevokedWriter keeps the list in a folder. It never takes anyone out.
type RevokedWriter struct {
	Dir, Cluster string
	// Complete has the next Add mark the list as that.
	Complete bool

	listed map[domain.TerminalID]bool
	marked bool
	// Unless it is whole, the file is written afresh: at first, and after an error.
	whole bool
	all   bytes.Buffer
}

// Add returns once the list is durable. After an error, the next call writes these too.
func (w *RevokedWriter) Add(terminals []domain.TerminalID) (err error) {
	path := filepath.Join(w.Dir, RevokedFile)
	if w.listed == nil {
		w.listed = map[domain.TerminalID]bool{}
		fmt.Fprintln(&w.all, revokedHeading+w.Cluster)
	}
	written := w.all.Len()
	w.note(terminals)
	if w.Complete && !w.marked {
		w.marked = true
		fmt.Fprintln(&w.all, completeLine)
	}
	if w.whole {
		err = appendTo(path, w.all.Bytes()[written:], 0)
	} else {
		var earlier RevokedList
		earlier, err = ReadRevoked(path)
		w.note(earlier.Terminals)
		if err == nil || errors.Is(err, fs.ErrNotExist) {
			err = atomicfile.Write(path, w.all.Bytes(), 0o600)
		}
	}
	w.whole = err == nil
	return err
}

func (w *RevokedWriter) note(terminals []domain.TerminalID) {
	for _, terminal := range terminals {
		if !w.listed[terminal] {
			w.listed[terminal] = true
			fmt.Fprintln(&w.all, terminal)
		}
	}
}

// AppendRevoked adds to the list in a folder, which it makes if need be. Several processes may do so at once.
func AppendRevoked(dir string, terminal domain.TerminalID) error {
	return errors.Join(appendTo(filepath.Join(dir, RevokedFile), fmt.Appendln(nil, terminal), os.O_CREATE), atomicfile.SyncFolder(dir))
}

func appendTo(path string, text []byte, flags int) error {
	if len(text) == 0 {
		return nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|flags, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	return errors.Join(err, file.Sync(), file.Close())
}
