package clusterfile

import (
	"errors"
	"reflect"
	"slices"
	"strings"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// takenAtOnce are the settings that a running server reads again. Any other waits for a restart, and so does a new one until it is listed here.
var takenAtOnce = []string{"no_tickets", "reserve_megabytes", "servers"}

// ChangesSince compares the file with the one that a server started with, and names the settings that wait for its restart.
// It fails if the file differs in what may never change.
func (c *Config) ChangesSince(started *Config, self domain.MachineID) (waiting []string, _ error) {
	if c.ID != started.ID {
		return nil, errors.New("the cluster file has another cluster's id")
	}
	if !reflect.DeepEqual(c.Topology(), started.Topology()) {
		return nil, errors.New("the cluster file has other servers, shards or witnesses than it had, and those may not change")
	}
	return slices.Concat(
		differences("", reflect.ValueOf(*c), reflect.ValueOf(*started)),
		differences("its own ", reflect.ValueOf(c.Server(self)), reflect.ValueOf(started.Server(self)))), nil
}

// differences names, as the file does, the fields in which two structs differ.
func differences(prefix string, a, b reflect.Value) (names []string) {
	for field, value := range a.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		other := b.FieldByIndex(field.Index)
		switch {
		case !field.IsExported() || slices.Contains(takenAtOnce, prefix+name):
		case value.Kind() == reflect.Struct:
			names = append(names, differences(prefix+name+".", value, other)...)
		case !reflect.DeepEqual(value.Interface(), other.Interface()):
			names = append(names, prefix+name)
		}
	}
	return names
}
