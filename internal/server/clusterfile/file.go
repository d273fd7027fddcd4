package clusterfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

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
	return c.From(base), err
}

// From returns the file with its relative folders counted from an absolute one.
func (c *Config) From(base string) *Config {
	c = c.clone()
	for i := range c.Servers {
		for _, folder := range []*string{&c.Servers[i].Data, &c.Servers[i].SyncMarker} {
			if *folder != "" && !filepath.IsAbs(*folder) {
				*folder = filepath.Join(base, *folder)
			}
		}
	}
	c.Archive.Places = slices.Clone(c.Archive.Places)
	for i, place := range c.Archive.Places {
		c.Archive.Places[i].Address = place.From(base)
	}
	if address := c.Backups.Address; address != "" && (Place{Address: address}).relative() {
		c.Backups.Address = filepath.Join(base, address)
	}
	return c
}

// A Loader is for reading one file again and again.
type Loader struct {
	text []byte
	last *Config
}

// LoadAsWritten returns the same Config as the last time if the file is the same.
func (l *Loader) LoadAsWritten(path string) (*Config, error) {
	text, err := readText(path)
	if err != nil {
		return nil, err
	}
	if l.last != nil && bytes.Equal(text, l.text) {
		return l.last, nil
	}
	c, err := parseFile(path, text)
	if err != nil {
		return nil, err
	}
	*l = Loader{text, c}
	return c, nil
}

// LoadAsWritten is Load with relative folders left relative, for editing and copying.
func LoadAsWritten(path string) (*Config, error) { return new(Loader).LoadAsWritten(path) }

// Parse is LoadAsWritten for a file's text.
func Parse(text string) (*Config, error) { return parse([]byte(text)) }

func readText(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the cluster file, which `tollgate init` makes: %w", err)
	}
	return text, nil
}

func parseFile(path string, text []byte) (*Config, error) {
	c, err := parse(text)
	if err != nil {
		return nil, fmt.Errorf("cluster file %s: %w", path, err)
	}
	return c, nil
}

func parse(text []byte) (*Config, error) {
	w := &written{Config: Config{Pace: DefaultPace, Limits: domain.DefaultLimits(), Archive: defaultArchive()}}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err := decoder.Decode(w); err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%w\ncorrect that line, or copy the file from another server", err)
	}
	var rest any
	if err := decoder.Decode(&rest); rest != nil || err != nil && !errors.Is(err, io.EOF) {
		return nil, errors.New("it goes on after a line of ---, and that part would be ignored: remove the line")
	}
	c, err := w.expand()
	if err != nil {
		return nil, err
	}
	return c, c.Check()
}

// Save checks the cluster file and writes it, in a way that is safe under a running server.
func (c *Config) Save(path string) error {
	text, err := c.Text()
	if err != nil {
		return err
	}
	return atomicfile.Write(path, []byte(text), 0o644)
}

// Text checks the cluster file, and returns what Save would write.
func (c *Config) Text() (string, error) {
	if err := c.Check(); err != nil {
		return "", err
	}
	text := bytes.NewBufferString("# A Tollgate cluster. Addresses, folders and limits may be edited. Ids and shards never change, and only `tollgate move` moves replicas and witnesses.\n")
	encoder := yaml.NewEncoder(text)
	encoder.SetIndent(2)
	if err := errors.Join(encoder.Encode(c.shorten()), encoder.Close()); err != nil {
		return "", fmt.Errorf("encode the cluster file: %w", err)
	}
	return text.String(), nil
}

// MarshalYAML puts a replica on one line.
func (r Replica) MarshalYAML() (any, error) {
	type fields Replica
	return oneLine(fields(r))
}

// MarshalYAML puts a move on one line.
func (m WitnessMove) MarshalYAML() (any, error) {
	type fields WitnessMove
	return oneLine(fields(m))
}

// MarshalYAML puts the list on one line.
func (m Machines) MarshalYAML() (any, error) { return oneLine([]domain.MachineID(m)) }

func oneLine(fields any) (*yaml.Node, error) {
	var line yaml.Node
	err := line.Encode(fields)
	line.Style = yaml.FlowStyle
	return &line, err
}
