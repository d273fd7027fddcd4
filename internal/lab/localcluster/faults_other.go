//go:build !linux && !release

package localcluster

// awaitStop does not wait, since only Linux offers a way that cannot take the exit status from Wait.
func (p *Process) awaitStop() {}
