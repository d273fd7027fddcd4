package backup

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/archive"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// A Register lists, in a place outside the cluster, whom all the clusters of one authority have revoked. The names say everything:
//
//	revoked/AUTHORITY/terminal-12.3       that terminal is revoked
//	revoked/AUTHORITY/CLUSTER-server-7    that server keeps the register here, and has entered all that it knew of before
//
// Invariant: a server confirms a revocation only once each of its registers has it, and nothing is ever removed.
// So one that every server with a replica keeps lacks none that the cluster confirmed, whatever became of its disks.
type Register struct {
	place  *archive.Place
	folder string
}

// OpenRegister does not contact the place.
func OpenRegister(address, authority string) (Register, error) {
	place, err := archive.Open(address)
	return Register{place, path.Join("revoked", authority)}, err
}

// Registers returns a cluster's: the one with its backups or, if it has no place for those, one in each of its archive's.
// A relative address is taken from a bundle's folder.
func Registers(config *clusterfile.Config, bundle string) (registers []Register, _ error) {
	places := config.Archive.Places
	if config.Backups.Address != "" {
		places = []clusterfile.Place{{Address: config.Backups.Address}}
	}
	for _, p := range places {
		r, err := OpenRegister(p.From(bundle), config.AuthorityID())
		if err != nil {
			return nil, err
		}
		registers = append(registers, r)
	}
	return registers, nil
}

// An Entry is the name of one of a register's objects, without its random word.
type Entry string

func entryOf(o archive.Object) Entry {
	return Entry(strings.TrimSuffix(path.Base(o.Name), path.Ext(o.Name)))
}

// RevokedEntry says that a terminal is revoked.
func RevokedEntry(terminal domain.TerminalID) Entry { return Entry(fmt.Sprint("terminal-", terminal)) }

// KeeperEntry says that a server keeps the register.
func KeeperEntry(cluster string, server domain.MachineID) Entry {
	return Entry(fmt.Sprintf("%s-server-%d", cluster, server))
}

// Add returns once an entry is durable. It may be added any number of times.
func (r Register) Add(ctx context.Context, e Entry) error {
	const text = "Tollgate reads the names in this folder after a restore, to learn who was revoked. Delete none of them.\n"
	_, err := r.place.Put(ctx, archive.FreshName(path.Join(r.folder, string(e))), strings.NewReader(text), int64(len(text)))
	return err
}

// Entries are a set.
type Entries map[Entry]bool

// Read lists the register.
func (r Register) Read(ctx context.Context) (Entries, error) {
	entries := Entries{}
	for o, err := range r.place.Each(ctx, r.folder, "") {
		if err != nil {
			return nil, err
		}
		entries[entryOf(o)] = true
	}
	return entries, nil
}

// Revoked returns the terminals among the entries, in order.
func (entries Entries) Revoked() (revoked []domain.TerminalID) {
	for e := range entries {
		var member, number uint32
		if _, err := fmt.Sscanf(string(e), "terminal-%d.%d", &member, &number); err == nil && number != 0 {
			revoked = append(revoked, domain.Terminal(domain.MemberID(member), number))
		}
	}
	slices.Sort(revoked)
	return revoked
}

// CheckWhole fails unless the entries show that they have every revocation that a cluster confirmed.
func (entries Entries) CheckWhole(config *clusterfile.Config) error {
	for _, r := range config.Replicas {
		if !entries[KeeperEntry(config.ID, r.Machine)] {
			return fmt.Errorf("server %d has not kept the register of the revoked", r.Machine)
		}
	}
	return nil
}

// ErrNoRegister is why nothing can be known of a cluster that has none.
var ErrNoRegister = errors.New("the cluster had no place for backups and no archive, and so no register of the revoked")
