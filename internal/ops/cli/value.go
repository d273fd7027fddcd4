package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/printable"
)

// onValue is like onResource, for a command about the resource's value or, with --slot, a slot's. The slot is nil without it.
func onValue(cmd *cobra.Command, do func(r *run, resource client.Resource, slot *int) error) *cobra.Command {
	slot := cmd.Flags().Int("slot", 0, "use this slot's own value, instead of the resource's")
	return onResource(cmd, func(r *run, resource client.Resource) error {
		if !cmd.Flags().Changed("slot") {
			return do(r, resource, nil)
		}
		return do(r, resource, slot)
	})
}

func (r *run) value(resource client.Resource, slot *int) (client.Value, error) {
	if slot == nil {
		return r.Get(r.ctx, resource)
	}
	return r.GetSlot(r.ctx, resource, *slot)
}

func valueName(resource client.Resource, slot *int) string {
	if slot == nil {
		return resource.String()
	}
	return fmt.Sprintf("slot %d of %s", *slot, resource)
}

// onWrite is like onValue, and finds the lease and the version to write.
func onWrite(cmd *cobra.Command, do func(r *run, fence client.Fence, slot *int, version uint64) error) *cobra.Command {
	var (
		token   string
		version uint64
	)
	cmd.Flags().StringVar(&token, "token", "", "the lease's token ($TOLLGATE_TOKEN)")
	cmd.Flags().Uint64Var(&version, "version", 0, "the version to write (default: the next)")
	return onValue(cmd, func(r *run, resource client.Resource, slot *int) (err error) {
		token = cmp.Or(token, os.Getenv("TOLLGATE_TOKEN"))
		if token == "" {
			return errors.New("a write needs a lease: run this under `tollgate lock`, or give --token")
		}
		fence := client.Fence{Resource: resource}
		fence.Token, err = parseToken(token)
		if err != nil {
			return err
		}
		if version == 0 {
			present, err := r.value(resource, slot)
			if err != nil {
				return err
			}
			version = present.Version + 1
		}
		return do(r, fence, slot, version)
	})
}

func putCommand() *cobra.Command {
	return onWrite(&cobra.Command{
		Use:   "put RESOURCE VALUE",
		Short: "Write a resource's value under a lease",
		Example: `  tollgate lock settings -- tollgate put settings "fee=5"
  tollgate lock lines -- sh -c 'tollgate put lines "offset=41" --slot $TOLLGATE_SLOT'
  tollgate put settings "fee=6" --token 41 --version 2`,
		Args: cobra.ExactArgs(2),
	}, func(r *run, fence client.Fence, slot *int, version uint64) (err error) {
		var value client.Value
		if slot == nil {
			value, err = r.Put(r.ctx, fence, version, []byte(r.args[1]))
		} else {
			value, err = r.PutSlot(r.ctx, fence, *slot, version, []byte(r.args[1]))
		}
		if err != nil {
			return err
		}
		return r.say(value, "wrote version %d of %s", value.Version, valueName(fence.Resource, slot))
	})
}

func deleteCommand() *cobra.Command {
	return onWrite(&cobra.Command{
		Use:     "delete RESOURCE",
		Short:   "Delete a resource's value under a lease",
		Example: "  tollgate lock settings -- tollgate delete settings",
		Args:    cobra.ExactArgs(1),
	}, func(r *run, fence client.Fence, slot *int, version uint64) (err error) {
		var value client.Value
		if slot == nil {
			value, err = r.Delete(r.ctx, fence, version)
		} else {
			value, err = r.DeleteSlot(r.ctx, fence, *slot, version)
		}
		if err != nil {
			return err
		}
		return r.say(value, "deleted the value of %s", valueName(fence.Resource, slot))
	})
}

func getCommand() *cobra.Command {
	var raw bool
	cmd := onValue(&cobra.Command{
		Use: "get RESOURCE", Short: "Read a resource's value", Example: "  tollgate get settings", Args: cobra.ExactArgs(1),
	}, func(r *run, resource client.Resource, slot *int) error {
		value, err := r.value(resource, slot)
		if err != nil {
			return err
		}
		switch {
		case r.json:
			return r.print(value, nil)
		case raw:
			_, err = os.Stdout.Write(value.Data)
		case !printable.Text(string(value.Data)): // a script could take its escaped form for the value
			return fmt.Errorf("the value %q has bytes that cannot be printed: give --raw or --json", value.Data)
		default:
			_, err = fmt.Fprintf(r.cmd.OutOrStdout(), "%s\n", value.Data) // with its tabs as they are
		}
		return unprinted(err)
	})
	cmd.Flags().BoolVar(&raw, "raw", false, "write exactly the value's bytes, even those that could steer a screen")
	cmd.MarkFlagsMutuallyExclusive("raw", "json")
	return cmd
}
