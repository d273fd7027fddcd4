package cli

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/ops/salvage"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
)

// KeyFlag adds --key.
func KeyFlag(cmd *cobra.Command, path *string) {
	cmd.Flags().StringVar(path, "key", "", "for an encrypted backup: a `file` with its secret key, as age-keygen writes it")
}

// PointFlags adds the flags that read a place, and choose one of its points.
func PointFlags(cmd *cobra.Command, key *string, until *time.Time, cluster *string) {
	KeyFlag(cmd, key)
	cmd.Flags().Func("until", "go back to this `time`, such as 2027-01-08T09:30:00Z, and not to the newest point", func(text string) (err error) {
		*until, err = time.Parse(time.RFC3339, text)
		if err != nil {
			return errors.New("give a date and a time with its zone, such as 2027-01-08T09:30:00Z")
		}
		if until.After(time.Now()) {
			return errors.New("that time has yet to come: check its zone, or leave the flag out for the newest point")
		}
		return nil
	})
	cmd.Flags().StringVar(cluster, "cluster-id", "", "whose backups to use, if the place has those of unrelated clusters")
}

// CopyHistoryFlag adds --copy-history. With it the new cluster needs nothing of the old archive; there is nothing to measure. It is off
// because every server then gets all of its shard's history. Give it when the archive is lost, or is to be. See journal/salvage.md.
func CopyHistoryFlag(cmd *cobra.Command, history *provision.History) {
	cmd.Flags().BoolFunc("copy-history", "copy all history from the backup to the servers, and count on nothing that is in the archive", func(text string) error {
		copies, err := strconv.ParseBool(text)
		if copies {
			*history = provision.Copy
		}
		return err
	})
}

// SalvageCommand returns tollgate salvage.
func SalvageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "salvage [FOLDER...] --to FOLDER",
		Short: "Make a backup from the data folders, the backup and the logs that survive",
		Long: `Make an ordinary backup from whatever survives of a stopped cluster: its servers' data folders
(and those of replicas that are outside them), which are only read, and a backup or the place of its backups and logs. tollgate recover runs this for you.

Every shard is taken as far as anything knows its log. If those ends do not belong together, all shards
go back to the newest time that they share. The payments and acts after it are then listed, in order, in later.jsonl.

It gives the time through which each shard is kept. Whatever that shard confirmed later may be lost, since no disk
can show that it is the last. So name every folder that is left.

It needs room beside --to for copies of those folders, without their history, and a few times that if shards must go back.`,
		Example: `  tollgate salvage /mnt/disks/* --from s3://ledger/backups --dir prod --to salvaged
  tollgate init --dir prod2 --shards 16 --restore salvaged --replaces prod`,
	}
	var o salvage.Options
	var dir, key string
	cmd.Flags().StringVar(&o.To, "to", "", "a new `folder` for the backup")
	cmd.Flags().StringVar(&o.From, "from", "", "a backup's folder, or the `place` of the cluster's backups and logs")
	cmd.Flags().StringVar(&dir, "dir", "", "the cluster's `folder`, which knows its archive and its last restore")
	PointFlags(cmd, &key, &o.Until, &o.Cluster)
	cobra.CheckErr(cmd.MarkFlagRequired("to"))
	p := addPrinter(cmd)
	cmd.RunE = func(cmd *cobra.Command, disks []string) error {
		o.Disks = disks
		report, err := runSalvage(cmd, o, dir, key)
		p.printError(err)
		if err != nil {
			return err
		}
		return p.print(report, func(w io.Writer) {
			fmt.Fprintf(w, "%sBackup %s is in %s. Start a new cluster from it with tollgate recover --from %[3]s.\n", report, report.Manifest.ID, o.To)
		})
	}
	return cmd
}

func runSalvage(cmd *cobra.Command, o salvage.Options, dir, key string) (_ *salvage.Report, err error) {
	o.Scratch = filepath.Clean(o.To) + ".salvage-scratch"
	o.Keys, err = backup.ReadKeys(key)
	if err != nil {
		return nil, err
	}
	if err := provision.Inform(&o, dir); err != nil {
		return nil, err
	}
	return salvage.Run(cmd.Context(), o)
}

// CheckPresent fails if the cluster that the command line is pointed at has replaced the one with an id. If none is chosen, nothing can tell.
func CheckPresent(id string) error {
	chosen, _ := new(target).choose() // it names the folder even if that has been replaced
	if chosen.Cluster == "" {
		return nil
	}
	return provision.CheckPresent(chosen.Cluster, id)
}
