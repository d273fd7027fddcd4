package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/pflag"

	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// backupFlags returns a function that checks them. For a cluster on this machine, that also makes the folder.
func backupFlags(flags *pflag.FlagSet) func(local bool) (clusterfile.Backups, error) {
	var b clusterfile.Backups
	flags.StringVar(&b.Address, "backups", "", "the `place` to which a new cluster sends its backups and logs: s3://bucket/prefix, or a folder that all its servers share")
	flags.StringSliceVar(&b.Recipients, "encrypt-to", nil, "public `keys` of age, to which those are encrypted")
	return func(local bool) (clusterfile.Backups, error) {
		err := backup.CheckSettings(b)
		if err != nil || b.Address == "" || strings.Contains(b.Address, "://") {
			return b, err
		}
		b.Address, err = filepath.Abs(b.Address)
		if err == nil && local {
			err = os.MkdirAll(b.Address, 0o700)
		}
		return b, err
	}
}

func sayBackups(out io.Writer, config *clusterfile.Config) {
	if config.Backups.Address == "" {
		fmt.Fprintln(out, "It has no place for backups, so it takes none and ships no logs. For real money, give it one with --backups.")
	} else if !config.Rehearsal() {
		fmt.Fprintf(out, "It keeps its backups and logs in %s.\n", config.Backups.Address)
	}
}
