package cli

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// rotationSteps are in order, and each includes those before it.
var rotationSteps = []string{"copied", "terminals", "servers"}

type serverKeys struct {
	Server uint32 `json:"server"`
	client.Keys
	// Failures are of authentication, since the server started.
	Failures int64  `json:"authentication_failures"`
	Down     string `json:"down,omitempty"`
}

type clusterKeys []serverKeys

func keysCommand() *cobra.Command {
	var (
		until   string
		version uint32
	)
	cmd := configured(&cobra.Command{
		Use:   "keys",
		Short: "Show whom each server trusts, who is behind in a rotation, and failed authentications",
		Long: `Show whom each server trusts, who is behind in a rotation, and failed authentications.

With --until it first waits, for as long as --timeout allows, until:
  copied      every server uses the newest ca.pem
  terminals   that, and nobody is connected with a certificate from the old authority
  servers     that, and every server's certificate is from the new authority

Give --version the number that "tollgate authority" printed, unless --cluster names the very folder
that it changed. A terminal that is not connected cannot be seen to be behind.`,
		Example: "  tollgate keys\n  tollgate keys --until copied --version 2 --timeout 10m",
		Args:    cobra.NoArgs,
	}, func(r *run) error {
		step := slices.Index(rotationSteps, until)
		if until != "" && step < 0 {
			return fmt.Errorf("--until takes %s, and not %q", strings.Join(rotationSteps, ", "), until)
		}
		keys, err := r.awaitKeys(step, int(version))
		if err != nil {
			return err
		}
		return r.print(keys, keys.write)
	})
	cmd.Flags().StringVar(&until, "until", "", "wait for a `step` of a rotation: copied, terminals or servers")
	cmd.Flags().Uint32Var(&version, "version", 0, "with --until: the `version` of ca.pem that every server must have")
	return cmd
}

// awaitedVersion returns the version of ca.pem that a wait is for. The operator's own
// copy is not enough to go by, since it may be as old as the servers'.
func (r *run) awaitedVersion(given int) (int, error) {
	own, err := identity.LoadTrust(r.chosen.Credentials)
	if err != nil {
		return 0, err
	}
	if r.chosen.Cluster != "" {
		if newest, err := identity.LoadTrust(filepath.Join(r.chosen.Cluster, "authority")); err == nil {
			given = max(given, newest.Version())
		}
	}
	if given == 0 {
		return 0, errors.New("only the authority's folder knows which ca.pem is the newest: give --version the number that `tollgate authority list` prints there")
	}
	return max(given, own.Version()), nil
}

// awaitKeys does not wait if step is negative.
func (r *run) awaitKeys(step, version int) (clusterKeys, error) {
	if step < 0 {
		return r.keys()
	}
	version, err := r.awaitedVersion(version)
	if err != nil {
		return nil, err
	}
	var awaited error
	for {
		keys, err := r.keys()
		if err == nil {
			err = keys.reached(step, version)
		}
		if err == nil {
			return keys, nil
		}
		if awaited == nil || r.ctx.Err() == nil { // an attempt that was cut short says less
			awaited = err
		}
		select {
		case <-time.After(250 * time.Millisecond):
		case <-r.ctx.Done():
			return nil, exit{exitFailed, fmt.Errorf("not yet: %w", awaited)}
		}
	}
}

func (r *run) keys() (keys clusterKeys, _ error) {
	status, err := r.clusterStatus()
	if err != nil {
		return nil, err
	}
	for _, server := range status.Servers {
		k := serverKeys{Server: server.Server, Keys: server.Keys, Down: server.Down}
		for name, count := range server.Metrics {
			if strings.HasPrefix(name, "authentication_failures_total") {
				k.Failures += count
			}
		}
		keys = append(keys, k)
	}
	return keys, nil
}

func (keys clusterKeys) reached(step, version int) error {
	for _, k := range keys {
		version = max(version, int(k.TrustVersion))
	}
	// First, since a revoked server is down for a while, and must not hide one that still trusts its old key.
	for _, k := range keys {
		if k.Down == "" && int(k.TrustVersion) < version {
			return fmt.Errorf("server %d has version %d of ca.pem, and not %d: copy it there, and see tollgate status", k.Server, k.TrustVersion, version)
		}
	}
	for _, k := range keys {
		switch {
		case k.Down != "":
			return fmt.Errorf("server %d is down: %s", k.Server, k.Down)
		case step >= 1 && k.BehindCount > 0:
			return fmt.Errorf("%d are connected to server %d with an old certificate, such as %s", k.BehindCount, k.Server, list(k.Behind))
		case step >= 2 && k.Issuer != slices.Max(k.Trusted):
			return fmt.Errorf("server %d still has a certificate from authority %d", k.Server, k.Issuer)
		}
	}
	return nil
}

func (keys clusterKeys) write(w io.Writer) {
	fmt.Fprintln(w, "SERVER\tCA.PEM\tTRUSTS\tISSUER\tEXPIRES\tBEHIND\tFAILURES")
	for _, k := range keys {
		if k.Down != "" {
			fmt.Fprintf(w, "%d\tdown\t\t\t\t\t\n", k.Server)
			continue
		}
		fmt.Fprintf(w, "%d\t%d\t%s\t%d\t%s\t%d\t%d\n", k.Server, k.TrustVersion, list(k.Trusted), k.Issuer, k.Expires.Format(time.DateOnly), k.BehindCount, k.Failures)
	}
	for _, k := range keys {
		if k.BehindCount > 0 {
			fmt.Fprintf(w, "behind at server %d: %s\n", k.Server, list(k.Behind))
		}
	}
}
