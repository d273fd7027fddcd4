package clusterfile

import (
	"reflect"
	"slices"
	"strings"
)

// A cluster file has three parts, which reach a server in different ways: see package layout.
// The machines are the entries of its servers. The seats say what each holds, and which have been removed. All else is a setting.

// Published says how much a file has of what shard 0 has logged.
type Published struct {
	// Edition is that of its seats. It is 0 until a command has changed those at version 4.
	Edition uint64 `yaml:"edition"`
	// Settings is the edition that last published settings, or 0.
	Settings uint64 `yaml:"settings,omitempty"`
}

var notSettings = []string{"id", "published", "from_files", "machines", "replicas", "witnesses", "witness_moves", "founded", "unborn"}

// WithMachines returns the file with the servers that it lacks, and with the entries of those that have moved since. It stops at a gap in their numbers.
func (c *Config) WithMachines(entries []Server) *Config {
	next := c.clone()
	for _, s := range slices.SortedStableFunc(slices.Values(entries), func(a, b Server) int { return int(a.ID) - int(b.ID) }) {
		switch known := len(next.Servers); {
		case int(s.ID) == known+1:
			next.Servers = append(next.Servers, s)
		case s.ID != 0 && int(s.ID) <= known && s.Supersedes(next.Server(s.ID)):
			next.Servers[s.ID-1] = s
		}
	}
	return next
}

// Supersedes reports whether an entry is that of a server after a move to another host.
func (s Server) Supersedes(earlier Server) bool {
	return !s.Removed && !earlier.Removed && s.DoorOnly == earlier.DoorOnly && s.Moves > earlier.Moves
}

// WithSeats returns the file with another's seats, and its machines as by WithMachines. A replica that has not moved keeps its folder.
func (c *Config) WithSeats(of *Config) *Config {
	next := c.WithMachines(of.Servers)
	for i, s := range of.Servers {
		if s.Removed || next.Servers[i].Removed {
			next.Servers[i] = s
		}
	}
	next.Replicas = slices.Clone(of.Replicas)
	for i, own := range c.Replicas[:min(len(c.Replicas), len(of.Replicas))] {
		if r := &next.Replicas[i]; r.Moves == own.Moves && r.Machine == own.Machine {
			r.Data = own.Data
		}
	}
	next.Witnesses = of.Witnesses
	next.WitnessMoves = slices.Clone(of.WitnessMoves)
	next.Founded = of.Founded
	next.Unborn = of.Unborn
	next.Published.Edition = of.Published.Edition
	return next
}

// WithSettings returns the file with another's settings. It keeps those of its own that differ from the original's.
func (c *Config) WithSettings(of, original *Config) *Config {
	next := c.clone()
	own := reflect.ValueOf(next).Elem()
	for _, s := range settings {
		if s.same(c, original) {
			own.FieldByIndex(s.index).Set(s.in(of))
		}
	}
	next.Published.Settings = of.Published.Settings
	return next
}

// SettingsUnlike names the settings in which two files differ.
func (c *Config) SettingsUnlike(other *Config) (names []string) {
	for _, s := range settings {
		if !s.same(c, other) {
			names = append(names, s.name)
		}
	}
	return names
}

// A setting is one value in the file, such as limits.shard.window.
type setting struct {
	name  string
	index []int
}

var settings = settingsIn(reflect.TypeFor[Config](), setting{})

func settingsIn(group reflect.Type, above setting) (all []setting) {
	for field := range group.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		s := setting{strings.TrimPrefix(above.name+"."+name, "."), slices.Concat(above.index, field.Index)}
		switch {
		case slices.Contains(notSettings, s.name):
		case field.Type.Kind() == reflect.Struct:
			all = append(all, settingsIn(field.Type, s)...)
		default:
			all = append(all, s)
		}
	}
	return all
}

func (s setting) in(c *Config) reflect.Value { return reflect.ValueOf(c).Elem().FieldByIndex(s.index) }

// same takes an empty list for a missing one, since a file is written without either.
func (s setting) same(a, b *Config) bool {
	x, y := s.in(a), s.in(b)
	return x.Kind() == reflect.Slice && x.Len()+y.Len() == 0 || reflect.DeepEqual(x.Interface(), y.Interface())
}
