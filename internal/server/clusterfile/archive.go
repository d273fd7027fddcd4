package clusterfile

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/localpath"
)

// LocalArchive is the folder, in a local cluster's, that is its archive.
const LocalArchive = "archive"

// An Archive is where sealed history is copied to. With no places, replicas keep all of it.
type Archive struct {
	Places []Place `yaml:"places,omitempty"`
	// A replica drops the oldest of its archived segments beyond KeepBytes, and any that is older than KeepFor.
	KeepBytes int64         `yaml:"keep_bytes"`
	KeepFor   time.Duration `yaml:"keep_for"`
}

// A Place is a folder that every server shares, or a bucket. Every segment goes to every place.
type Place struct {
	// Name is what the shards' logs call it, so it must not change. Its address may.
	Name    string `yaml:"name"`
	Address string `yaml:"address"` // as archive.Open takes it
	// Replicated is the operator's word that the place does not lose what it holds when a disk or a machine fails. Then it may be
	// the only place, which saves a second copy and its upload. That gain was not measured. It is off because servers cannot check
	// the word, and drop their own files on it. Turn it on for a store that keeps several copies itself. See journal/archive.md.
	Replicated bool `yaml:"replicated,omitempty"`
}

func defaultArchive() Archive { return Archive{KeepBytes: 32 << 30, KeepFor: 30 * 24 * time.Hour} }

// localPlace is for a cluster on loopback. It is two folders above each bundle, and counts as replicated since it is as safe as the replicas.
var localPlace = Place{Name: "local", Address: filepath.Join("..", "..", LocalArchive), Replicated: true}

// HasLocalArchive reports whether a cluster file, as it is written, has the folder LocalArchive as a place.
func (c *Config) HasLocalArchive() bool { return slices.Contains(c.Archive.Places, localPlace) }

func (p Place) relative() bool {
	return !strings.Contains(p.Address, "://") && !filepath.IsAbs(p.Address)
}

// location is the same for two addresses that differ only in how a place is reached.
func (p Place) location() string {
	path, query, _ := strings.Cut(strings.TrimPrefix(p.Address, "file://"), "?")
	settings, _ := url.ParseQuery(query) // archive.Open refuses one that is malformed
	return filepath.Clean(path) + " " + settings.Get("endpoint")
}

func (c *Config) checkArchive() error {
	a := c.Archive
	if a.KeepBytes < 0 || a.KeepFor < 0 {
		return errors.New("archive.keep_bytes or archive.keep_for is negative: give 0 to keep nothing that is archived")
	}
	if len(a.Places) == 1 && !a.Places[0].Replicated {
		return fmt.Errorf("the archive's only place, %s, could lose the only copy of history: add a second place, or declare `replicated: true` if it is", a.Places[0].Name)
	}
	names, addresses := map[string]bool{}, map[string]bool{}
	for _, p := range a.Places {
		address := p.location()
		if !validID.MatchString(p.Name) || p.Address == "" {
			return fmt.Errorf("the archive's place %q needs an address, and a name of small letters, digits and hyphens", p.Name)
		}
		if err := localpath.CheckPlace(p.Address); err != nil {
			return fmt.Errorf("the archive's place %s: %w", p.Name, err)
		}
		if names[p.Name] || addresses[address] {
			return fmt.Errorf("the archive's place %s has the name or the address of another: give each its own", p.Name)
		}
		names[p.Name] = true
		addresses[address] = true
	}
	return nil
}

// Lasting returns the places that, as the file is written, do not depend on where a bundle is.
func (a Archive) Lasting() []Place { return slices.DeleteFunc(slices.Clone(a.Places), Place.relative) }

// From returns the place's address as it is seen from anywhere, given the folder of the file that names it.
func (p Place) From(folder string) string {
	if !p.relative() {
		return p.Address
	}
	return filepath.Join(folder, p.Address)
}

// Absolute returns a folder's or a bucket's address as it is seen from any working directory.
func Absolute(address string) (string, error) {
	here, err := os.Getwd()
	return Place{Address: address}.From(here), err
}
