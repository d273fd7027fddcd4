//go:build release

package netpoll

// A release has no way to hold back a write. See lab.go.

type labState struct{}

func (*Conn) offerToLab() {}

func (*Conn) takenByLab([]byte) bool { return false }
