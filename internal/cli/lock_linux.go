package cli

import "syscall"

// dieWithParent has the kernel kill the command if nobody is left to renew its lease.
func dieWithParent(attr *syscall.SysProcAttr) { attr.Pdeathsig = syscall.SIGKILL }
