package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/internal/base/printable"
	"github.com/tollgate-clearing/tollgate/internal/ops/changes"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
)

// ChangesCommand returns tollgate changes.
func ChangesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "changes --from PLACE",
		Short: "Print every authorisation and outcome as a line of JSON, seconds behind",
		Long: `Print a line of JSON for each account that is opened, each authorisation and each outcome, with its terms and a cursor.
It reads only the place of the cluster's backups, so it needs no credentials and costs the servers nothing.

With no cursor it begins with all of history. Given the cursor of the last whole line that you have, it goes on with no gap
and no repeat. After a restore it prints a line that undoes each one that was taken back. It ends when it has caught up.`,
		Example: `  tollgate changes --from s3://ledger/backups --append changes.jsonl --follow
  tollgate changes --from s3://ledger/backups --after "$CURSOR" --through now
  tollgate changes --from s3://ledger/backups --since now --follow`,
		Args: cobra.NoArgs,
	}
	var o changes.Options
	var key, file string
	flags := cmd.Flags()
	flags.StringVar(&o.From, "from", "", "the `place` of the cluster's backups and logs")
	flags.StringVar(&o.After, "after", "", "go on after the line that has this `cursor`")
	flags.StringVar(&file, "append", "", "add to this `file`, and go on after its last whole line if it has one")
	flags.Func("since", "with no cursor, leave out what came before this `time`, such as 2027-01-08T09:30:00Z or now", dateOrNow(&o.Since))
	flags.Func("through", "wait until all that happened by this `time` has been printed, and then end", dateOrNow(&o.Through))
	flags.BoolVar(&o.Follow, "follow", false, "wait for more, until stopped")
	flags.StringVar(&o.Cluster, "cluster-id", "", "whose payments to print, if the place has those of unrelated clusters")
	flags.StringVar(&o.Scratch, "scratch", ".", "a `folder` with room for twice the live state, in which it makes one of its own")
	KeyFlag(cmd, &key)
	cobra.CheckErr(cmd.MarkFlagRequired("from"))
	cmd.MarkFlagsMutuallyExclusive("after", "since")
	cmd.MarkFlagsMutuallyExclusive("follow", "through")
	o.Note = func(why string) { fmt.Fprintln(cmd.ErrOrStderr(), "tollgate: waiting, since", why) }
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		PastMistakes(cmd)
		if o.Since.After(time.Now()) {
			return errors.New("the time in --since has yet to come: check its zone")
		}
		o.Keys, err = backup.ReadKeys(key)
		if err != nil {
			return err
		}
		if file == "" {
			return printChanges(cmd, o, cmd.OutOrStdout())
		}
		f, last, err := changes.OpenFile(file)
		if err != nil {
			return err
		}
		o.After = cmp.Or(last, o.After)
		return errors.Join(printChanges(cmd, o, printable.Writer(f)), f.Sync(), f.Close())
	}
	return cmd
}

func printChanges(cmd *cobra.Command, o changes.Options, out io.Writer) error {
	err := changes.Run(cmd.Context(), o, out)
	_, unprinted := errors.AsType[changes.PrintError](err)
	switch {
	case unprinted && errors.Is(err, syscall.EPIPE):
		return ErrReaderGone
	case unprinted:
		return fmt.Errorf("%w: go on after the last whole line", err)
	case err == nil || cmd.Context().Err() == nil:
		return err
	case o.Follow:
		return nil
	}
	return errors.New("it was stopped before it had caught up: go on after the last line")
}

func dateOrNow(t *time.Time) func(string) error {
	return func(text string) (err error) {
		*t = time.Now()
		if text != "now" {
			*t, err = time.Parse(time.RFC3339, text)
		}
		if err != nil {
			return errors.New("give now, or a date and a time with its zone, such as 2027-01-08T09:30:00Z")
		}
		return nil
	}
}
