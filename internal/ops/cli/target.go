package cli

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// A target is the flags that say which cluster to call, and as whom. A flag
// beats the environment, which beats the saved context.
type target struct {
	Context
	saved string
	as    string
}

func (t *target) addFlags(cmd *cobra.Command) {
	f := cmd.Flags()
	f.StringVar(&t.saved, "context", "", "a saved context other than the current one ($TOLLGATE_CONTEXT)")
	f.StringVar(&t.Cluster, "cluster", "", "a cluster's `folder`, made by init or up ($TOLLGATE_CLUSTER)")
	f.StringVar(&t.as, "as", "", "a `terminal` enrolled in the cluster's folder, such as 12.3, or operator")
	f.StringSliceVar(&t.Servers, "servers", nil, "some servers' `addresses` ($TOLLGATE_SERVERS)")
	f.StringVar(&t.Credentials, "credentials", "", "a `folder` made by enrol ($TOLLGATE_CREDENTIALS)")
	cmd.MarkFlagsMutuallyExclusive("as", "credentials")
	cobra.CheckErr(cmd.MarkFlagDirname("cluster"))
	cobra.CheckErr(cmd.MarkFlagDirname("credentials"))
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("context", completeContexts))
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("as", t.completeTerminals))
}

// choose merges the flags, the environment and the saved context.
func (t *target) choose() (Context, error) {
	c := t.Context
	if c.Cluster == "" && t.saved == "" {
		// Naming a cluster by flag leaves out whatever was meant for another.
		c.fill(Context{
			Servers:     strings.FieldsFunc(os.Getenv("TOLLGATE_SERVERS"), func(r rune) bool { return r == ',' }),
			Credentials: os.Getenv("TOLLGATE_CREDENTIALS"),
			Cluster:     os.Getenv("TOLLGATE_CLUSTER"),
		})
	}
	if c.Cluster == "" && (len(c.Servers) == 0 || c.Credentials == "" || t.as != "") {
		f, err := loadContexts()
		if err != nil {
			return c, err
		}
		if name := cmp.Or(t.saved, os.Getenv("TOLLGATE_CONTEXT"), f.Current); name != "" {
			saved, err := f.find(name)
			if err != nil {
				return c, err
			}
			c.fill(saved)
		}
	}
	if c.Cluster != "" {
		if err := provision.CheckNotReplaced(c.Cluster); err != nil {
			return c, err
		}
	}
	if t.as == "" {
		return c, nil
	}
	if c.Cluster == "" {
		return c, errors.New("--as looks in a cluster's folder: give --cluster, or use --credentials")
	}
	c.Credentials = operatorFolder(c.Cluster)
	if t.as != "operator" {
		c.Credentials = filepath.Join(terminalsFolder(c.Cluster), t.as)
	}
	if _, err := os.Stat(c.Credentials); err != nil {
		return c, fmt.Errorf("%s has no credentials for %s: make them with `tollgate enrol`", c.Cluster, t.as)
	}
	return c, nil
}

func (c *Context) fill(from Context) {
	if len(c.Servers) == 0 {
		c.Servers = from.Servers
	}
	c.Credentials = cmp.Or(c.Credentials, from.Credentials)
	c.Cluster = cmp.Or(c.Cluster, from.Cluster)
}

// resolve takes from the cluster's folder whatever is still missing.
func (c *Context) resolve() error {
	if c.Cluster != "" {
		c.Credentials = cmp.Or(c.Credentials, operatorFolder(c.Cluster))
		if len(c.Servers) == 0 {
			config, err := clusterfile.Load(filepath.Join(c.Cluster, clusterfile.FileName))
			if err != nil {
				return err
			}
			c.Servers = config.Doors()
			// A client that had tried enough doors would settle for one.
			if who, err := identity.Load(c.Credentials); err == nil && who.Terminal.Operator() {
				c.Servers = config.ForOperators()
			}
		}
	}
	if len(c.Servers) == 0 || c.Credentials == "" {
		return errors.New("no cluster is chosen: give --cluster, or --servers and --credentials, " +
			"or save them with `tollgate context save`; `tollgate up` starts one on this machine")
	}
	return nil
}

func (c *Context) clientConfig() (client.Config, error) {
	if err := c.resolve(); err != nil {
		return client.Config{}, err
	}
	tls, err := client.LoadCredentials(c.Credentials)
	return client.Config{Servers: c.Servers, TLS: tls}, err
}

func operatorFolder(cluster string) string  { return filepath.Join(cluster, "operator") }
func terminalsFolder(cluster string) string { return filepath.Join(cluster, "terminals") }

func (t *target) completeTerminals(*cobra.Command, []string, string) ([]string, cobra.ShellCompDirective) {
	names := []string{"operator"}
	t.as = ""
	if c, err := t.choose(); err == nil && c.Cluster != "" {
		entries, _ := os.ReadDir(terminalsFolder(c.Cluster))
		for _, entry := range entries {
			names = append(names, entry.Name())
		}
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}

func completeContexts(*cobra.Command, []string, string) ([]string, cobra.ShellCompDirective) {
	f, err := loadContexts()
	if err != nil {
		return nil, cobra.ShellCompDirectiveError
	}
	return slices.Sorted(maps.Keys(f.Contexts)), cobra.ShellCompDirectiveNoFileComp
}

// clusterFile returns the one in the cluster's folder, or nil if that is not at hand.
func (c *Context) clusterFile() *clusterfile.Config {
	if c.Cluster == "" {
		return nil
	}
	config, err := clusterfile.Load(filepath.Join(c.Cluster, clusterfile.FileName))
	if err != nil {
		return nil
	}
	return config
}
