package backup

import (
	"fmt"
	"hash/crc32"
	"net/url"
	"path"

	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// Digests let servers' settings be compared.

// DestinationDigest is of where the backups go, and who can read them. A server's credentials and timeout are its own affair.
func DestinationDigest(settings clusterfile.Backups) int64 {
	where := path.Clean(settings.Address)
	if u, err := url.Parse(settings.Address); err == nil && u.Scheme != "" {
		where = path.Join(u.Query().Get("endpoint"), u.Host, u.Path)
	}
	return digest(where, keysName(settings.Recipients))
}

// ScheduleDigest is of when they are taken and removed.
func ScheduleDigest(settings clusterfile.Backups) int64 {
	return digest(settings.Interval(), settings.Retention())
}

func digest(parts ...any) int64 { return int64(crc32.ChecksumIEEE(fmt.Appendln(nil, parts...))) }
