package backup

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// Keys change one server at a time, and the lead may pass to and fro meanwhile. So a run's logs need not have its base's keys.

// isAllFor reports whether the base and the logs were all written for exactly some recipients.
func (r Run) isAllFor(recipients []string) bool {
	return keysName(r.Recipients) == keysName(recipients) && !slices.ContainsFunc(r.Logs, func(l Log) bool { return l.hasOtherKeys(recipients) })
}

// openedBy returns how far some recipients can follow the run, or the zero point if they cannot open its base.
func (r Run) openedBy(recipients []string) shard.Point {
	shared := slices.ContainsFunc(r.Recipients, func(key string) bool { return slices.Contains(recipients, key) })
	if r.Sealed() && !shared {
		return shard.Point{}
	}
	locked := func(l Log) bool {
		return l.Sealed && l.hasOtherKeys(recipients) && (!shared || l.hasOtherKeys(r.Recipients))
	}
	if i := slices.IndexFunc(r.Logs, locked); i >= 0 {
		r.Logs = r.Logs[:i]
	}
	return r.End()
}

// ownKeys returns the keysName of each set of keys to which the shards have written the plan's objects, as far as those say.
func (p Plan) ownKeys() (names []string) {
	for _, r := range p.Shards {
		if r.Set == "" {
			names = append(names, keysName(r.Recipients))
		}
		for _, l := range r.Logs {
			switch {
			case !l.Sealed:
				names = append(names, keysName(nil))
			case l.keys != "":
				names = append(names, l.keys)
			case r.Set == "" && !r.Sealed():
				names = append(names, "age")
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
