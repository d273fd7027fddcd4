//go:build !linux

package local

import (
	"syscall"
)

// Only Linux can tie a child's life to its parent's. Elsewhere children stay in
// the parent's process group, so that Ctrl-C and a closed terminal reach them.
func childAttributes() *syscall.SysProcAttr { return nil }
