package backup

import (
	"fmt"
	"hash/crc32"
	"net/url"
	"path"

	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// Digests let servers' settings be compared. One is of where the backups go and who can read them, and one of when they are taken and removed.
// How a server reaches the place is its own affair.
func Digests(settings clusterfile.Backups) (destination, schedule int64) {
	where := path.Clean(settings.Address)
	if u, err := url.Parse(settings.Address); err == nil && u.Scheme != "" {
		where = path.Join(u.Host, u.Path)
	}
	digest := func(parts ...any) int64 { return int64(crc32.ChecksumIEEE(fmt.Appendln(nil, parts...))) }
	return digest(where, keysName(settings.Recipients)), digest(settings.Interval(), settings.Retention())
}
