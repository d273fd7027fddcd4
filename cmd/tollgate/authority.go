package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

func requestCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "request FOLDER",
		Short: "On a terminal: make a key, and print a request for its certificate",
		Long: `Make a key in a credentials folder, unless it has one, and print a signing request.

The request is no secret. Send it to the operator, who answers with cert.pem and ca.pem for the
same folder. The key never leaves it.`,
		Example: "  tollgate request /etc/till > till.csr",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			request, err := identity.Request(args[0])
			if err != nil {
				return err
			}
			_, err = cmd.OutOrStdout().Write(request)
			return err
		},
	}
}

func authorityCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "authority",
		Short: "Rotate the cluster's authority, put it under a company's, or revoke a server",
		Long: `These commands change the cluster's folder, and call no server. What they change is in ca.pem,
which running servers and clients read again when you copy it to them. "tollgate keys" shows who has it.`,
	}
	cmd.AddCommand(listAuthoritiesCommand(), requestAuthorityCommand(), rotateCommand(), retireCommand(), revokeServerCommand())
	return cmd
}

// inFolder makes a command that changes the cluster's folder.
func inFolder(cmd *cobra.Command, do func(*provision.Folder, []string) error) *cobra.Command {
	dir := folderFlag(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		return provision.Change(cmd.Context(), *dir, func(folder *provision.Folder) error { return do(folder, args) })
	}
	return cmd
}

func listAuthoritiesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "list [CREDENTIALS]",
		Short:   "List every authority that the cluster has had, and its revoked servers",
		Long:    "List what ca.pem says, in the cluster's folder or in any credentials folder. It needs no secret key.",
		Example: "  tollgate authority list\n  tollgate authority list /etc/till --pem > all.pem",
		Args:    cobra.MaximumNArgs(1),
	}
	dir := folderFlag(cmd)
	asPEM := cmd.Flags().Bool("pem", false, "print the certificates, retired ones too: to check old signatures with, and never to trust in TLS")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		trust, err := identity.LoadTrust(append(args, filepath.Join(*dir, "authority"))[0])
		if err != nil {
			return err
		}
		authorities := slices.Concat(trust.Retired, trust.Authorities)
		if *asPEM {
			for _, authority := range authorities {
				if _, err := cmd.OutOrStdout().Write(identity.EncodeCertificates(authority.Raw)); err != nil {
					return err
				}
			}
			return nil
		}
		out := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(out, "AUTHORITY\tSTATE\tEXPIRES\tSIGNED BY")
		for i, authority := range authorities {
			state := "trusted"
			if i < len(trust.Retired) {
				state = "retired"
			} else if authority == trust.Newest() {
				state = "issuing"
			}
			fmt.Fprintf(out, "%d\t%s\t%s\t%s\n", identity.NumberOf(authority), state, authority.NotAfter.Format(time.DateOnly), authority.Issuer.CommonName)
		}
		for _, uri := range trust.Revoked {
			fmt.Fprintln(out, "revoked:", uri)
		}
		fmt.Fprintf(out, "This is version %d of ca.pem.\n", trust.Version())
		return out.Flush()
	}
	return cmd
}

func requestAuthorityCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "request",
		Short: "Print a signing request for the next authority, for your company's authority to sign",
		Long: `Make the next authority's key, which stays in the cluster's folder, and print a signing request for it.

Have it signed as a subordinate authority (CA:TRUE, keyCertSign), with its common name unchanged,
and give the certificate to "tollgate authority rotate". The cluster trusts that certificate
alone, so nothing else that your company signs can pass.`,
		Example: "  tollgate authority request > tollgate.csr",
		Args:    cobra.NoArgs,
	}
	return inFolder(cmd, func(folder *provision.Folder, _ []string) error {
		request, err := folder.RequestAuthority()
		if err != nil {
			return err
		}
		_, err = cmd.OutOrStdout().Write(request)
		return err
	})
}

func rotateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "rotate",
		Short:   "Begin to replace the authority, without downtime",
		Long:    "Make a new authority, which issues from now on. Both are trusted until \"tollgate authority retire\". During a rotation it only writes ca.pem again.",
		Example: "  tollgate authority rotate\n  tollgate authority rotate --certificate tollgate.pem",
		Args:    cobra.NoArgs,
	}
	path := cmd.Flags().String("certificate", "", "a `file` with your company's answer to \"tollgate authority request\"")
	var certificate []byte
	cmd.PreRunE = func(*cobra.Command, []string) (err error) { // before its turn, which "authority request" may need first
		if cmd.Flags().Changed("certificate") {
			certificate, err = os.ReadFile(*path)
		}
		return err
	}
	return inFolder(cmd, func(folder *provision.Folder, _ []string) error {
		if err := folder.Rotate(certificate); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), `Authority %d issues from now on, and the one before is still trusted. Back the folder up. Next:
  1. Copy ca.pem to every server.                     Wait with: tollgate keys --until copied --version %[2]d
  2. tollgate renew --terminals, and hand those out.  Wait with: tollgate keys --until terminals --version %[2]d
  3. tollgate renew, and copy those to the servers.   Wait with: tollgate keys --until servers --version %[2]d
  4. tollgate authority retire
`, identity.NumberOf(folder.Authority.Trust().Newest()), folder.Authority.Trust().Version())
		return nil
	})
}

func retireCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "retire",
		Short:   "End a rotation, and shut out every certificate of the old authority",
		Example: "  tollgate authority retire",
		Args:    cobra.NoArgs,
	}
	return inFolder(cmd, func(folder *provision.Folder, _ []string) error {
		if err := folder.Retire(); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Only authority %d is trusted. Copy ca.pem to every server and terminal, and back the folder up. Wait with: tollgate keys --until copied --version %d\n",
			identity.NumberOf(folder.Authority.Trust().Newest()), folder.Authority.Trust().Version())
		return nil
	})
}

func revokeServerCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke-server SERVER",
		Short: "Shut out every certificate that a server has had, and give it a new one",
		Long: `Shut out every certificate that a server has had, which voids the receipts that it signed, and give it a new one.
After a restore, the servers of that number in the clusters that were replaced are revoked too, unless --cluster-id names one.`,
		Example: "  tollgate authority revoke-server 7",
		Args:    cobra.ExactArgs(1),
	}
	clusters := cmd.Flags().StringSlice("cluster-id", nil, "revoke it only in the cluster with this `id`: the folder's own, or one that it replaced")
	return inFolder(cmd, func(folder *provision.Folder, args []string) error {
		id, err := parseServerID(args[0])
		if err != nil {
			return err
		}
		if err := folder.RevokeServer(id, *clusters...); err != nil {
			return err
		}
		if len(*clusters) > 0 && !slices.Contains(*clusters, folder.Config.ID) {
			fmt.Fprintf(cmd.OutOrStdout(), "The replaced server %d is revoked. Back the folder up, and copy ca.pem to every server and terminal.\n", id)
			return nil
		}
		fmt.Fprintf(cmd.OutOrStdout(), `Server %d's certificates so far are revoked. Back the folder up. Next:
  1. Copy ca.pem to every other server, and to every terminal. Until then each still trusts the old key.
     "tollgate keys" shows which servers have version %d. It shows server %[1]d as down until step 2.
  2. Copy %[3]s, which has a new key, to a machine that you trust, and start the server there.
     Wait with: tollgate keys --until copied --version %[2]d
`, id, folder.Authority.Trust().Version(), folder.Bundle(id))
		return nil
	})
}
