package clusterfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"go.yaml.in/yaml/v3"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/atomicfile"
)

// FileName is the cluster file's name in a bundle.
const FileName = "cluster.yaml"

// Load reads and checks a cluster file. Folders in it count from the file's own folder.
func Load(path string) (*Config, error) {
	c, err := LoadAsWritten(path)
	if err != nil {
		return nil, err
	}
	base, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	for i := range c.Servers {
		for _, folder := range []*string{&c.Servers[i].Data, &c.Servers[i].SyncMarker} {
			if *folder != "" && !filepath.IsAbs(*folder) {
				*folder = filepath.Join(base, *folder)
			}
		}
	}
	for i, place := range c.Archive.Places {
		c.Archive.Places[i].Address = place.From(base)
	}
	if address := c.Backups.Address; address != "" && (Place{Address: address}).relative() {
		c.Backups.Address = filepath.Join(base, address)
	}
	return c, nil
}

// LoadAsWritten is Load with relative folders left relative, for editing and copying.
func LoadAsWritten(path string) (*Config, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the cluster file, which `tollgate init` makes: %w", err)
	}
	c, err := parse(text)
	if err != nil {
		return nil, fmt.Errorf("cluster file %s: %w", path, err)
	}
	return c, nil
}

func parse(text []byte) (*Config, error) {
	c := &Config{Pace: DefaultPace, Limits: domain.DefaultLimits(), Archive: defaultArchive()}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err := decoder.Decode(c); err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%w\ncorrect that line, or copy the file from another server", err)
	}
	var rest any
	if err := decoder.Decode(&rest); rest != nil || err != nil && !errors.Is(err, io.EOF) {
		return nil, errors.New("it goes on after a line of ---, and that part would be ignored: remove the line")
	}
	return c, c.Check()
}

// Save checks the cluster file and writes it, in a way that is safe under a running server.
func (c *Config) Save(path string) error {
	if err := c.Check(); err != nil {
		return err
	}
	text := bytes.NewBufferString("# A Tollgate cluster. Addresses, folders and limits may change; ids, shards and witnesses may not.\n")
	encoder := yaml.NewEncoder(text)
	encoder.SetIndent(2)
	if err := errors.Join(encoder.Encode(c), encoder.Close()); err != nil {
		return fmt.Errorf("encode the cluster file: %w", err)
	}
	return atomicfile.Write(path, text.Bytes(), 0o644)
}
