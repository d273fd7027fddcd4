package domain

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
)

// An Uptime is a reading of a machine's monotonic clock. That runs on while the machine
// is suspended or its server is down, so two readings of one boot measure an outage.
type Uptime struct {
	Boot  uint64 // names the boot, and is 0 if the machine has no such clock
	Since time.Duration
}

func (u *Uptime) Fields(c *codec.Coder) {
	codec.Uint(c, &u.Boot)
	codec.Int(c, &u.Since)
}

// UptimeBounds are the least and the most that a machine's monotonic clock showed at some moment on another.
type UptimeBounds struct {
	Machine     MachineID
	Boot        uint64
	Least, Most time.Duration
}

func (b *UptimeBounds) Fields(c *codec.Coder) {
	codec.Uint(c, &b.Machine)
	codec.Uint(c, &b.Boot)
	codec.Int(c, &b.Least)
	codec.Int(c, &b.Most)
}
