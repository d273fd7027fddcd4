package main

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// defaultFolder is where init and up put a cluster, and where enrol looks for one.
const defaultFolder = "tollgate-cluster"

func folderFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("dir", defaultFolder, "the cluster's folder")
}

// authorityFlags returns a function that changes the folder in its turn, for a command that issues certificates.
func authorityFlags(cmd *cobra.Command) func(change func(*provision.Folder) error) error {
	dir := folderFlag(cmd)
	days := cmd.Flags().Uint16("days", uint16(identity.DefaultValidity/(24*time.Hour)), "how long new certificates last")
	return func(change func(*provision.Folder) error) error {
		return provision.Change(cmd.Context(), *dir, func(folder *provision.Folder) error {
			folder.Authority.Validity = time.Duration(*days) * 24 * time.Hour
			return change(folder)
		})
	}
}

func initCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Make a new cluster's file, authority and server bundles",
		Long: `Make a new cluster's file, its authority, an operator's credentials, and a bundle for each server.

Each shard's replicas are spread over different sites, then different hosts. With --machines, that many
servers share all the replicas, which costs far less than a server for each: give one for each host.
With --door-hosts or --doors, terminals connect to servers that hold nothing.

A server takes three ports: its door, its peer port and its monitor. Copy each bundle to its host,
and keep the rest: no server needs the authority's key.`,
		Example: `  tollgate init --shards 16 --machines 6 --hosts db1=east,db2=west,db3=north,db4=east,db5=west,db6=north --door-hosts door1=east,door2=west --data /var/lib/tollgate`,
		Args:    cobra.NoArgs,
	}
	var layout clusterfile.Layout
	dir := folderFlag(cmd)
	hosts := cmd.Flags().StringSlice("hosts", []string{"127.0.0.1"}, "the machines, each as HOST or HOST=SITE")
	cmd.Flags().IntVar(&layout.Shards, "shards", 4, "how many shards; they can be split later, but not merged")
	cmd.Flags().IntVar(&layout.Replicas, "replicas", 3, "servers for each shard: 1, 3 or 5")
	machineFlags(cmd, &layout.Machines, &layout.Doors)
	doorHosts := cmd.Flags().StringSlice("door-hosts", nil, "the machines for servers that are only doors, each as HOST or HOST=SITE (default: --hosts)")
	cmd.Flags().IntVar(&layout.Port, "port", clusterfile.DefaultPort, "the first port on each host")
	cmd.Flags().StringVar(&layout.Data, "data", "", "a folder under which each server keeps its data (default: in its bundle)")
	cmd.Flags().StringVar(&layout.SyncMarker, "sync-marker", "", "a memory-backed folder on each host (default /dev/shm)")
	backups := backupFlags(cmd.Flags())
	var restore provision.Restore
	restoreFlags(cmd, &restore)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		layout.Hosts = clusterfile.ParseHosts(*hosts)
		layout.DoorHosts = clusterfile.ParseHosts(*doorHosts)
		config, err := clusterfile.New(layout)
		if err != nil {
			return err
		}
		config.Backups, err = backups(config.HasLocalArchive())
		if err != nil {
			return err
		}
		var folder *provision.Folder
		first := "format --bundle BUNDLE"
		if restore == (provision.Restore{}) {
			folder, err = provision.Init(*dir, config)
		} else {
			first = "restore --bundle BUNDLE --from BACKUP"
			folder, err = provision.InitFromBackup(cmd.Context(), *dir, config, restore)
		}
		if err != nil {
			return err
		}
		out := cmd.OutOrStdout()
		fmt.Fprintf(out, "Made cluster %s in %s.\n\n", config.ID, *dir)
		sayGeneration(out, folder)
		for _, s := range config.Servers {
			fmt.Fprintf(out, "  %s  %s  %s  %s\n", folder.Bundle(s.ID), holdings(config, s), s.Door, s.Site)
		}
		fmt.Fprintf(out, `
Copy each bundle to its host, and there run:
  tollgate %s    once only
  tollgate server --bundle BUNDLE
An operator's credentials are in %s. Keep the authority folder secret, and backed up.
`, first, folder.OperatorDir())
		if config.Restore != nil {
			fmt.Fprintf(out, "It grants no leases until every shard is up and you run: tollgate activate --dir %s\n", *dir)
		}
		sayBackups(out, config)
		warnOfWeakSpot(cmd, config)
		return nil
	}
	return cmd
}

func machineFlags(cmd *cobra.Command, machines, doors *int) {
	cmd.Flags().IntVar(machines, "machines", 0, "how many servers share the replicas, such as 6 (default: one for each replica)")
	cmd.Flags().IntVar(doors, "doors", 0, "how many further servers are only doors")
}

// holdings says in a few words what a server holds.
func holdings(config *clusterfile.Config, s clusterfile.Server) string {
	switch replicas := config.ReplicasOn(s.ID); {
	case s.DoorOnly:
		return "only a door"
	case len(replicas) == 1:
		return fmt.Sprint("shard ", replicas[0].Shard)
	default:
		return fmt.Sprint(len(replicas), " replicas")
	}
}

func warnOfWeakSpot(cmd *cobra.Command, config *clusterfile.Config) {
	if spot := config.WeakSpot(); spot != "" {
		fmt.Fprintf(cmd.ErrOrStderr(), "warning: %s.\nThat will do for a trial. For real money, spread each shard over at least three hosts, in three sites.\n", spot)
	}
	if lack := config.NoFourthParty(); lack != "" {
		fmt.Fprintf(cmd.ErrOrStderr(), "warning: %s.\nTo rule that out, use two shards or more, and twice as many hosts as a shard has replicas. If you add those later, run tollgate machine spread --add-witnesses.\n", lack)
	}
}

func enrolCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "enrol MEMBER.NUMBER...",
		Short: "Issue credentials to terminals, gateways or operators",
		Long: `Issue a credentials folder to each terminal named. Either part of a name may be a range.

With --request the terminal has made its own key, with "tollgate request" or any tool that makes a
P-256 signing request. Only the key is taken from it. Send back cert.pem and ca.pem, which are no secret.

Member 0 is the network's operators. Enrolling a terminal again renews it: the old certificate
stays good until it expires. Servers need not be told.`,
		Example: `  tollgate enrol 12.1 --request till.csr
  tollgate enrol 12.100 --gateway
  tollgate enrol 1-50.1-200         10,000 terminals
  tollgate enrol 0.2                a second operator, with every power
  tollgate enrol 0.3 --role read    one who only reads`,
		Args: cobra.MinimumNArgs(1),
	}
	change := authorityFlags(cmd)
	gateway := cmd.Flags().Bool("gateway", false, "give them a gateway's higher limits")
	role := cmd.Flags().String("role", "all", "what operators may do: read, servers, accounts or all")
	request := cmd.Flags().String("request", "", "a `file` with the terminal's signing request")
	cmd.MarkFlagsMutuallyExclusive("gateway", "role")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		terminals, err := provision.ParseTerminals(args)
		if err != nil {
			return err
		}
		if operatorRoles[*role] == "" {
			return fmt.Errorf("--role takes read, servers, accounts or all, and not %q", *role)
		}
		ids := make([]identity.Identity, len(terminals))
		for i, terminal := range terminals {
			switch {
			case *gateway:
				ids[i] = identity.Gateway(terminal)
			case terminal.Operator():
				ids[i] = identity.Identity{Role: operatorRoles[*role], Terminal: terminal}
			case cmd.Flags().Changed("role"):
				return fmt.Errorf("--role is for operators, who are member 0, and not for %s: to limit a terminal, see tollgate confinement", terminal)
			default:
				ids[i] = identity.Terminal(terminal)
			}
		}
		enrol := func(folder *provision.Folder) error { return folder.Enrol(ids...) }
		if cmd.Flags().Changed("request") {
			if len(ids) != 1 {
				return errors.New("a request is for one key: name one terminal")
			}
			text, err := os.ReadFile(*request)
			if err != nil {
				return err
			}
			enrol = func(folder *provision.Folder) error { return folder.EnrolRequest(ids[0], text) }
		}
		return change(func(folder *provision.Folder) error {
			if err := enrol(folder); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Enrolled %s in %s", ids[0], folder.TerminalDir(terminals[0]))
			if len(ids) > 1 {
				fmt.Fprintf(cmd.OutOrStdout(), ", and %d more beside it", len(ids)-1)
			}
			fmt.Fprintln(cmd.OutOrStdout())
			return nil
		})
	}
	return cmd
}

var operatorRoles = map[string]identity.Role{
	"all": identity.RoleOperator, "read": identity.RoleReader, "servers": identity.RoleServers, "accounts": identity.RoleAccounts,
}

func renewCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "renew [SERVER...]",
		Short: "Renew servers' or terminals' certificates, without downtime",
		Long: `Put a new key and certificate in the named servers' bundles, or in all.

Copy key.pem and cert.pem over those on each host. A running server uses them from its next
handshake, and keeps its connections until the old certificate's last hour.

With --terminals, give every terminal and operator in the folder a new certificate instead, for the
same key and role. To renew only one, or to give it a new key, enrol it again.`,
		Example: "  tollgate renew\n  tollgate renew 4 5 --days 90\n  tollgate renew --terminals",
	}
	change := authorityFlags(cmd)
	terminals := cmd.Flags().Bool("terminals", false, "renew everyone who is enrolled, and no server")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if *terminals && len(args) > 0 {
			return errors.New("--terminals renews them all: name none, or enrol one again")
		}
		ids := make([]domain.MachineID, len(args))
		for i, arg := range args {
			ids[i], err = parseServerID(arg)
			if err != nil {
				return err
			}
		}
		return change(func(folder *provision.Folder) error {
			if *terminals {
				count, err := folder.RenewTerminals()
				if err == nil {
					fmt.Fprintf(cmd.OutOrStdout(), "Renewed %d. Send each its ca.pem and cert.pem; running clients take them up.\n", count)
					err = folder.CheckListed()
				}
				return err
			}
			if err := folder.Renew(ids...); err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), "Renewed. Copy key.pem and cert.pem from each bundle to its host; nothing needs a restart.")
			return nil
		})
	}
	return cmd
}

func parseServerID(text string) (domain.MachineID, error) {
	id, err := strconv.ParseUint(text, 10, 16)
	if err != nil {
		return 0, fmt.Errorf("%q is not a server: give its number, from 1", text)
	}
	return domain.MachineID(id), nil
}
