package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tollgate-clearing/tollgate/internal/base/localpath"
	"github.com/tollgate-clearing/tollgate/internal/server/atomicfile"
)

// A Context says which cluster to call, and as whom.
type Context struct {
	Servers []string `json:"servers,omitempty"`
	// Credentials is a folder made by `tollgate enrol`.
	Credentials string `json:"credentials,omitempty"`
	// Cluster is a folder made by `tollgate init` or `up`. It supplies the
	// servers and the operator's credentials, and lets --as find a terminal's.
	Cluster string `json:"cluster,omitempty"`
}

// contextFile holds every saved context.
type contextFile struct {
	Current  string             `json:"current"`
	Contexts map[string]Context `json:"contexts"`
}

// SaveContext saves a context and makes it the current one.
func SaveContext(name string, c Context) error {
	for _, folder := range []*string{&c.Credentials, &c.Cluster} {
		if *folder == "" {
			continue
		}
		absolute, err := filepath.Abs(*folder)
		if err != nil {
			return err
		}
		*folder = absolute
	}
	return editContexts(func(f *contextFile) error {
		f.Current = name
		f.Contexts[name] = c
		return nil
	})
}

// LendContext makes a cluster's folder the current context, under a name, until giveBack is called. It does nothing if another
// context is current or has that name, since every shell and scheduled job of the user would turn to the wrong cluster.
func LendContext(name, cluster string) (current bool, giveBack func()) {
	isOurs := func(c Context) bool { return c.Cluster == cluster && c.Credentials == "" && len(c.Servers) == 0 }
	f, err := loadContexts()
	if err != nil {
		return false, func() {}
	}
	if c, exists := f.Contexts[name]; exists || f.Current != "" {
		return f.Current == name && isOurs(c), func() {}
	}
	err = SaveContext(name, Context{Cluster: cluster})
	return err == nil, func() {
		if f, err := loadContexts(); err == nil && isOurs(f.Contexts[name]) {
			_ = RemoveContext(name) // one that is left still names the same cluster
		}
	}
}

// RemoveContext forgets a context, if there is one of that name.
func RemoveContext(name string) error {
	return editContexts(func(f *contextFile) error {
		delete(f.Contexts, name)
		if f.Current == name {
			f.Current = ""
		}
		return nil
	})
}

func (f *contextFile) find(name string) (Context, error) {
	c, ok := f.Contexts[name]
	if !ok {
		return c, fmt.Errorf("there is no context %q: see `tollgate context list`", name)
	}
	return c, nil
}

func contextsPath() (string, error) {
	if path := os.Getenv("TOLLGATE_CONFIG"); path != "" {
		if err := localpath.Check(path); err != nil {
			return "", fmt.Errorf("TOLLGATE_CONFIG: %w", err)
		}
		return path, nil
	}
	folder, err := os.UserConfigDir()
	if err != nil {
		return "", fmt.Errorf("%w: set TOLLGATE_CONFIG to a file for saved contexts", err)
	}
	return filepath.Join(folder, "tollgate", "contexts.json"), nil
}

func loadContexts() (*contextFile, error) {
	path, err := contextsPath()
	if err != nil {
		return nil, err
	}
	f := new(contextFile)
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, f)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read saved contexts: %w: mend or delete %s", err, path)
	}
	if f.Contexts == nil {
		f.Contexts = map[string]Context{}
	}
	return f, nil
}

func editContexts(edit func(*contextFile) error) error {
	f, err := loadContexts()
	if err != nil {
		return err
	}
	if err := edit(f); err != nil {
		return err
	}
	text, err := json.MarshalIndent(f, "", "  ")
	if err != nil {
		return err
	}
	path, _ := contextsPath() // loading has checked it
	if err := atomicfile.MakeFolder(filepath.Dir(path)); err != nil {
		return fmt.Errorf("save contexts: %w", err)
	}
	return atomicfile.Write(path, append(text, '\n'), 0o600)
}
