package server

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// machineUptime returns the clock that outlasts this process. On a system that has none, it is the process's own.
func machineUptime() func() domain.Uptime {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if _, known := sinceBoot(); !known || err != nil || len(id) == 0 {
		boot, started := rand.Uint64()|1, time.Now()
		return func() domain.Uptime { return domain.Uptime{Boot: boot, Since: time.Since(started)} }
	}
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // a container may count from elsewhere; an old kernel has no such file
	sum := sha256.Sum256(append(id, offsets...))
	boot := binary.BigEndian.Uint64(sum[:]) | 1
	return func() domain.Uptime {
		since, _ := sinceBoot() // it has worked once
		return domain.Uptime{Boot: boot, Since: since}
	}
}
