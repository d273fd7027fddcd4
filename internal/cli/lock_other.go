//go:build !linux

package cli

import "syscall"

// dieWithParent does nothing here: a command outlives a `tollgate lock` that is killed.
func dieWithParent(*syscall.SysProcAttr) {}
