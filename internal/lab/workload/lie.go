package workload

import (
	"fmt"
	"slices"
	"strings"
)

// A Lie is a way in which a terminal misbehaves.
type Lie uint8

// The lies. workloads/README.md says what each does as a proposer, as a voter and with a lease.
const (
	Honest Lie = iota
	// Vanish drops its connection when invited, after proposing, or while it holds a lease.
	Vanish
	// Stall votes around the deadline or after it, and wakes to write after its lease has ended.
	Stall
	// Replay sends old proposals, votes and releases again, to any server.
	Replay
	// Contradict votes yes and no, and proposes one id with two sets of terms, to different servers.
	Contradict
	// DieHolding drops its connection once it is granted a lease.
	DieHolding
	// DieWaiting drops its connection once it has asked for a lease.
	DieWaiting
	// Forge writes with tokens that it was never granted.
	Forge
)

var lieNames = []string{"honest", "vanish", "stall", "replay", "contradict", "die-holding", "die-waiting", "forge"}

func (l Lie) String() string { return lieNames[l] }

// MarshalText returns the lie's name.
func (l Lie) MarshalText() ([]byte, error) { return []byte(l.String()), nil }

// UnmarshalText reads a lie's name.
func (l *Lie) UnmarshalText(name []byte) error {
	i := slices.Index(lieNames, string(name))
	if i < 0 {
		return fmt.Errorf("no lie is called %q: choose from %s", name, strings.Join(lieNames, ", "))
	}
	*l = Lie(i)
	return nil
}
