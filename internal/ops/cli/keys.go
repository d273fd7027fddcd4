package cli

import (
	"fmt"
	"io"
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
	var until string
	cmd := configured(&cobra.Command{
		Use:   "keys",
		Short: "Show whom each server trusts, who is behind in a rotation, and failed authentications",
		Long: `Show whom each server trusts, who is behind in a rotation, and failed authentications.

With --until it first waits, for as long as --timeout allows, until:
  copied      every server uses the ca.pem that is among your own credentials, or a later one
  terminals   that, and nobody is connected with a certificate from the old authority
  servers     that, and every server's certificate is from the new authority

A terminal that is not connected cannot be seen to be behind.`,
		Example: "  tollgate keys\n  tollgate keys --until copied --timeout 10m",
		Args:    cobra.NoArgs,
	}, func(r *run) error {
		step := slices.Index(rotationSteps, until)
		if until != "" && step < 0 {
			return fmt.Errorf("--until takes %s, and not %q", strings.Join(rotationSteps, ", "), until)
		}
		keys, err := r.awaitKeys(step)
		if err != nil {
			return err
		}
		return r.print(keys, keys.write)
	})
	cmd.Flags().StringVar(&until, "until", "", "wait for a `step` of a rotation: copied, terminals or servers")
	return cmd
}

// awaitKeys does not wait if step is negative.
func (r *run) awaitKeys(step int) (clusterKeys, error) {
	if step < 0 {
		return r.keys()
	}
	trust, err := identity.LoadTrust(r.chosen.Credentials)
	if err != nil {
		return nil, err
	}
	var awaited error
	for {
		keys, err := r.keys()
		if err == nil {
			err = keys.reached(step, trust)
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

func (keys clusterKeys) reached(step int, trust *identity.Trust) error {
	for _, k := range keys {
		switch {
		case k.Down != "":
			return fmt.Errorf("server %d is down: %s", k.Server, k.Down)
		case int(k.TrustVersion) < trust.Version():
			return fmt.Errorf("server %d has version %d of ca.pem, and you have %d: copy it there, and see tollgate status", k.Server, k.TrustVersion, trust.Version())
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
