//go:build !release

package netpoll

import (
	"os"

	"golang.org/x/sys/unix"
)

// Intercept lets a drill stand between a process and the network. If set, it is shown each new Conn, and
// the function that it returns is shown each write. What that takes, it must send itself, through Duplicate.
// Set it before the first Conn is made.
var Intercept func(*Conn) (take func([]byte) bool)

type labState struct{ take func([]byte) bool }

func (c *Conn) offerToLab() {
	if Intercept != nil {
		c.lab.take = Intercept(c)
	}
}

func (c *Conn) takenByLab(b []byte) bool { return c.lab.take != nil && c.lab.take(b) }

// Duplicate returns another file for the same socket. The other end sees no hang-up until both are closed.
func (c *Conn) Duplicate() (file *os.File, err error) {
	c.write.mu.Lock()
	defer c.write.mu.Unlock()
	var duplicate int
	closed := c.write.poll(func(fd uintptr) bool {
		duplicate, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0)
		return true
	})
	if closed != nil {
		return nil, closed
	}
	if err != nil {
		return nil, os.NewSyscallError("dup", err)
	}
	return os.NewFile(uintptr(duplicate), "socket"), nil
}
