package cli

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/internal/ops/salvage"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
)

// MirrorCommand returns tollgate mirror.
func MirrorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "mirror --from PLACE --to PLACE",
		Short: "Keep a copy in another region, ready to take over",
		Long: `Copy a cluster's shipped logs to a second place as they come, and keep applying them there, so that a restore from it
has only seconds of them left. Run it in the other region, under a supervisor. It only reads --from, and needs nothing of the servers.
It can be killed at any moment, and goes on where it was. It keeps all history, and only the newest backups.

After each round it says how old its newest point is. To take over, stop it, and give tollgate recover --from the mirror.`,
		Example: `  tollgate mirror --from s3://ledger/backups --to s3://ledger-west/mirror
  tollgate recover --replaces prod --dir prod2 --from s3://ledger-west/mirror --hosts db7=a,db8=b,db9=c`,
		Args: cobra.NoArgs,
	}
	var m salvage.Mirror
	var key, scratch string
	cmd.Flags().StringVar(&m.From, "from", "", "the `place` of the cluster's backups and logs")
	cmd.Flags().StringVar(&m.To, "to", "", "the mirror's `place`: a bucket, or a folder that exists, which the other region's servers can read and write")
	cmd.Flags().StringVar(&m.Cluster, "cluster-id", "", "whose backups to copy, if the place has those of unrelated clusters")
	cmd.Flags().StringVar(&scratch, "scratch", ".", "a `folder` with room for the live state, in which it makes one of its own")
	cmd.Flags().DurationVar(&m.Every, "every", 15*time.Second, "the least time between two rounds of applying")
	KeyFlag(cmd, &key)
	cobra.CheckErr(cmd.MarkFlagRequired("from"))
	cobra.CheckErr(cmd.MarkFlagRequired("to"))
	p := addPrinter(cmd)
	m.Tell = func(lag salvage.Lag) error { return p.say(lag, "%s", describeLag(lag)) }
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if m.Every <= 0 {
			return errors.New("--every must be more than zero")
		}
		m.Scratch = filepath.Join(scratch, fmt.Sprintf("mirror-scratch-%.4x", sha256.Sum256([]byte(m.To))))
		m.Keys, err = backup.ReadKeys(key)
		if err == nil {
			err = m.Run(cmd.Context())
		}
		p.printError(err)
		return err
	}
	return cmd
}

func describeLag(lag salvage.Lag) string {
	age := func(t time.Time) time.Duration { return time.Since(t).Round(100 * time.Millisecond) }
	text := fmt.Sprintf("The mirror has no point of cluster %s yet.", lag.Cluster)
	if !lag.Restorable.IsZero() {
		text = fmt.Sprintf("The mirror's newest point of cluster %s is %v old.", lag.Cluster, age(lag.Restorable))
	}
	if !lag.Restorable.IsZero() && !lag.Applied.IsZero() {
		text += fmt.Sprintf(" It has applied all but the last %v, in a round of %v.", age(lag.Applied), time.Duration(lag.RoundMilliseconds)*time.Millisecond)
	}
	if lag.Problem != "" {
		text += " It cannot copy, and keeps trying: " + lag.Problem
	}
	return text
}
