package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/internal/ops/console"
)

func consoleCommand() *cobra.Command {
	var port uint16
	cmd := configured(&cobra.Command{
		Use:   "console",
		Short: "Serve the web console on this machine",
		Long: "Serve the web console on this machine's loopback address, until Ctrl-C. It uses your operator's credentials.\n" +
			"The address that it prints holds a token: keep it to yourself.",
		Example: "  tollgate console\n  tollgate console --port 8080   # and from elsewhere: ssh -L 8080:localhost:8080 HOST",
		Args:    cobra.NoArgs,
	}, func(r *run) error {
		s, err := r.clusterStatus() // which fails unless the caller is an operator
		if err != nil {
			return err
		}
		config := console.Config{TLS: r.config.TLS}
		for _, server := range s.Servers {
			removed := make([]string, int(server.Server)-1-len(config.Servers))
			config.Servers = append(append(config.Servers, removed...), server.Address)
		}
		c, err := console.New(config)
		if err != nil {
			return err
		}
		defer c.Close()
		l, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
		if err != nil {
			return err
		}
		server := &http.Server{Handler: c, ReadHeaderTimeout: 10 * time.Second}
		defer context.AfterFunc(r.cmd.Context(), func() { server.Close() })()
		if err := r.say(object{"url": c.URL(l.Addr())}, "The console is at %s", c.URL(l.Addr())); err != nil {
			return errors.Join(err, l.Close())
		}
		if err := server.Serve(l); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	cmd.Flags().Uint16Var(&port, "port", 0, "the port to serve on (default: a free one)")
	return cmd
}
