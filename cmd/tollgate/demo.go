//go:build !release

package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/internal/lab/demo"
)

func demoCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Start a cluster, and watch it clear payments while terminals lie and a server dies",
		Args:  cobra.NoArgs,
	}
	exit := cmd.Flags().Bool("exit", false, "end after the story, instead of staying up")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		ctx, out := cmd.Context(), cmd.OutOrStdout()
		defer func() {
			if ctx.Err() != nil && errors.Is(err, ctx.Err()) {
				err = nil // Ctrl-C is how a demo ends
			}
		}()
		d, err := demo.Start(ctx, "", out)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, d.Close()) }()
		suggestions, err := d.Tell(ctx)
		if err != nil || *exit {
			return err
		}
		if err := d.KeepBusy(ctx); err != nil {
			return err
		}
		url, err := d.ServeConsole()
		if err != nil {
			return err
		}
		fmt.Fprintln(out, "\nThe cluster stays up. Watch it, kill servers and make terminals lie at", url)
		defer suggest(out, "demo", d.Dir, suggestions)()
		fmt.Fprintln(out, "Ctrl-C stops every process and removes the data.")
		<-ctx.Done()
		return nil
	}
	return cmd
}
