package clusterfile

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/exactname"
)

// These are empty files in data folders. Their names say it all, so that no damage to a file can change what one means.

// MovedFile is in the folder of a replica that has been moved to another server. What is there is an old copy.
const MovedFile = "MOVED"

const claimFile = "server-%d-of-cluster-%s"

// A Claim says whose a server's folder is, unless a replica has the whole of it.
type Claim struct {
	Server  domain.MachineID
	Cluster string
}

// File returns its name.
func (c Claim) File() string { return fmt.Sprintf(claimFile, c.Server, c.Cluster) }

// ClaimOn returns the claim in a folder, which is zero if there is none.
func ClaimOn(dir string) Claim {
	names, _ := fs.Glob(os.DirFS(dir), "server-*") // only a bad pattern fails
	for _, name := range names {
		var c Claim
		if exactname.Scan(name, claimFile, &c.Server, &c.Cluster) && validID.MatchString(c.Cluster) {
			return c
		}
	}
	return Claim{}
}

// WitnessLeftFile is in the folder of a server whose record of a shard is an old one, since that witness has been moved.
func WitnessLeftFile(shard domain.ShardID) string {
	return fmt.Sprint("witness-moved-from-shard-", shard)
}

// Marked reports whether a folder has such a file.
func Marked(dir, name string) bool {
	_, err := os.Stat(filepath.Join(dir, name))
	return err == nil
}

// A replica's folder is named for its shard and, from the shard's second move on, for that move.
const firstFolder, laterFolder = "shard-%d", "shard-%d-move-%d"

// ReplicasIn returns the folders in a server's that replicas have by default.
func ReplicasIn(dir string) (folders []string) {
	names, _ := fs.Glob(os.DirFS(dir), "shard-*") // as above
	for _, name := range names {
		if exactname.Scan(name, firstFolder, new(uint)) || exactname.Scan(name, laterFolder, new(uint), new(uint)) {
			folders = append(folders, filepath.Join(dir, name))
		}
	}
	return folders
}
