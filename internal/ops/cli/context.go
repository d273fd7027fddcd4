package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"
)

func contextCommand() *cobra.Command {
	return family("context", "Save which cluster to call and as whom, in place of repeated flags",
		contextSaveCommand(), contextUseCommand(), contextListCommand(), contextRemoveCommand())
}

func contextSaveCommand() *cobra.Command {
	var t target
	cmd := &cobra.Command{
		Use:   "save NAME",
		Short: "Save a context and make it the current one",
		Example: `  tollgate context save till --servers pay1.example:7100,pay2.example:7100 --credentials ./12.3
  tollgate context save local --cluster ./cluster`,
		Args: cobra.ExactArgs(1),
	}
	t.addFlags(cmd)
	p := addPrinter(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		c, err := t.choose()
		if err != nil {
			return err
		}
		// A copy is checked, so that the saved context goes on following its cluster file.
		check := c
		if _, err := check.clientConfig(); err != nil {
			return err
		}
		if err := SaveContext(args[0], c); err != nil {
			return err
		}
		return p.say(object{"current": args[0]}, "saved and using context %s", args[0])
	}
	return cmd
}

func contextUseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "use NAME", Short: "Make a saved context the current one", Example: "  tollgate context use local",
		Args: cobra.ExactArgs(1), ValidArgsFunction: completeContexts,
	}
	p := addPrinter(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		err := editContexts(func(f *contextFile) error {
			f.Current = args[0]
			_, err := f.find(args[0])
			return err
		})
		if err != nil {
			return err
		}
		return p.say(object{"current": args[0]}, "using context %s", args[0])
	}
	return cmd
}

func contextListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the saved contexts", Example: "  tollgate context list", Args: cobra.NoArgs}
	p := addPrinter(cmd)
	cmd.RunE = func(*cobra.Command, []string) error {
		f, err := loadContexts()
		if err != nil {
			return err
		}
		return p.print(f, func(w io.Writer) {
			fmt.Fprintln(w, "NAME\tCLUSTER\tSERVERS\tCREDENTIALS")
			for _, name := range slices.Sorted(maps.Keys(f.Contexts)) {
				c := f.Contexts[name]
				if name == f.Current {
					name += " (current)"
				}
				fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", name, c.Cluster, list(c.Servers), c.Credentials)
			}
		})
	}
	return cmd
}

func contextRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "remove NAME", Short: "Forget a saved context", Example: "  tollgate context remove local",
		Args: cobra.ExactArgs(1), ValidArgsFunction: completeContexts,
	}
	p := addPrinter(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		if err := RemoveContext(args[0]); err != nil {
			return err
		}
		return p.say(object{"removed": args[0]}, "removed context %s", args[0])
	}
	return cmd
}
