//go:build !linux

package localcluster

import (
	"os/exec"
	"syscall"
)

// Only Linux can tie a child's life to its parent's. Elsewhere children stay in
// the parent's process group, so that Ctrl-C and a closed terminal reach them.
func childAttributes() *syscall.SysProcAttr { return nil }

func giveOwnSession(*exec.Cmd) {}

// Only Linux can keep a child to one core.
func startOnOneCore(cmd *exec.Cmd, _, _ int) error { return cmd.Start() }
