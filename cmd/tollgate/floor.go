//go:build !release

package main

import (
	"errors"
	"fmt"
	"net"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/floor"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

func floorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "floor --bundle DIR --server N --port PORT --dir DIR",
		Short: "Beside a server: make the bare trips and syncs that bench --floor-port times",
		Long: `Beside a server of a test cluster, make the bare trips and syncs that bench --floor-port times.
It listens at --port plus the server's number, with no authentication: keep it on a private network.`,
		Example: `  tollgate floor --bundle /etc/tollgate/4 --server 4 --port 7200 --dir /var/lib/tollgate`,
		Args:    cobra.NoArgs,
	}
	flags := cmd.Flags()
	bundle := flags.String("bundle", "", "a folder with the cluster file")
	server := flags.Uint16("server", 0, "the number of the server on this machine")
	port := flags.Uint16("port", 0, "as bench's --floor-port")
	dir := flags.String("dir", "", "a folder on the server's disk, for a file of 1 MiB")
	for _, name := range []string{"bundle", "server", "port", "dir"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		config, err := clusterfile.Load(filepath.Join(*bundle, clusterfile.FileName))
		if err != nil {
			return err
		}
		addresses, err := floor.Addresses(config, int(*port))
		if err != nil {
			return err
		}
		self := domain.MachineID(*server)
		if addresses[self] == "" {
			return fmt.Errorf("the cluster has no server %d", self)
		}
		listener, err := net.Listen("tcp", addresses[self])
		if err != nil {
			return err
		}
		station, err := floor.Open(self, listener, *dir, addresses)
		if err != nil {
			return errors.Join(err, listener.Close())
		}
		<-cmd.Context().Done()
		return station.Close()
	}
	return cmd
}
