//go:build !linux

package loadclient

import "syscall"

func useAllPorts(_, _ string, _ syscall.RawConn) error { return nil }
