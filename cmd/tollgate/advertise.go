package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

func advertiseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "advertise [SERVER...]",
		Short: "Put the doors behind a load balancer, or another address",
		Long: `Set the address that terminals are told for the named servers, or for all, and give each a certificate for it.
Servers go on listening where they did, and operators go on calling them there.

A flag that is left out changes nothing, and an empty one undoes its setting. A connection from one of the
proxies must begin with a header of the PROXY protocol, so that logs have the terminal's own address.`,
		Example: "  tollgate advertise --at pay.example.com:7100 --proxies 10.0.1.0/24\n  tollgate advertise 4 --at 192.0.2.4:7100\n  tollgate advertise --at '' --proxies ''",
	}
	change := authorityFlags(cmd)
	at := cmd.Flags().String("at", "", "the `HOST:PORT` at which terminals reach the servers")
	names := cmd.Flags().StringSlice("names", nil, "further host names or IP addresses for every server's certificate")
	proxies := cmd.Flags().StringSlice("proxies", nil, "the IP addresses or networks from which proxies connect")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		front := clusterfile.Front{Address: ifGiven(cmd, "at", at), Names: ifGiven(cmd, "names", names), Proxies: ifGiven(cmd, "proxies", proxies)}
		if front.Address == nil && (len(args) > 0 || front.Names == nil && front.Proxies == nil) {
			return errors.New("give --at or, with no server named, --names or --proxies")
		}
		for _, arg := range args {
			id, err := parseServerID(arg)
			if err != nil {
				return err
			}
			front.Servers = append(front.Servers, id)
		}
		return change(func(folder *provision.Folder) error {
			if err := folder.SetFront(front); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Done. Copy key.pem and cert.pem from each bundle to its host, and then %s; nothing needs a restart.\n", clusterfile.FileName)
			return nil
		})
	}
	return cmd
}

func ifGiven[T any](cmd *cobra.Command, flag string, value *T) *T {
	if !cmd.Flags().Changed(flag) {
		return nil
	}
	return value
}
