// Package version says which rules and formats a release has.
//
// A replica applies its log's tail again after every restart, so what Apply does is part
// of the data format. One number therefore covers both: the rules, tuning constants included,
// and the encoding of entries, rows, packets and backups. Each entry names the version that
// applies to it. A new release goes on applying the old version, exactly, until an operator
// finishes the upgrade. CONTRIBUTING.md says how to make a new version.
package version

import (
	"fmt"
	"runtime/debug"
	"strconv"
)

// A Number is a version of the rules and formats. Zero is none yet.
type Number uint8

const (
	// First is the version of the first release.
	First Number = 1
	// Second is the version of the release after that.
	Second Number = 2
	// Third is the version of the third release.
	Third Number = 3
	// Fourth is the version of this release.
	Fourth Number = 4
	// Released is the newest version that has been released. A later one may still change.
	Released = Third
	// Trial is a version that only tests and drills run, as a stand-in for the next.
	// It has one other rule, in package commit, and one other encoding, in package domain.
	Trial Number = 255
)

func (n Number) String() string {
	if n == Trial {
		return "trial"
	}
	return strconv.Itoa(int(n))
}

// A Release is a build of the program. It can apply every version from Oldest to Newest.
// It can decode every earlier one, since history is never rewritten.
type Release struct {
	Name           string
	Oldest, Newest Number
}

// name is set by the linker in a release build.
var name string

// This is the running release.
var This = Release{Name: buildName(), Oldest: First, Newest: Fourth}

// Next returns a stand-in for the release after r, whose newest version is Trial.
func (r Release) Next() Release {
	return Release{Name: r.Name + "+trial", Oldest: r.Newest, Newest: Trial}
}

// Applies reports whether the release has a version's rules.
func (r Release) Applies(n Number) bool {
	return r.Oldest <= n && n <= r.Newest && (n <= Fourth || n == Trial)
}

// Versions returns the versions whose rules the release has, oldest first.
func (r Release) Versions() (all []Number) {
	for n := r.Oldest; n < r.Newest; n++ {
		if r.Applies(n) {
			all = append(all, n)
		}
	}
	return append(all, r.Newest)
}

// A Mismatch says that something is at a version which a release does not have. It names both, and the remedy.
type Mismatch string

func (m Mismatch) Error() string { return string(m) }

// Check returns a Mismatch, unless the release can go on
// from something that is at version n.
func (r Release) Check(what string, n Number) error {
	switch {
	case n == 0 || r.Applies(n):
		return nil
	case n < r.Oldest:
		return Mismatch(fmt.Sprintf("%s is at version %v, and release %s begins at version %v: run the release before, and finish that upgrade first",
			what, n, r.Name, r.Oldest))
	}
	return Mismatch(fmt.Sprintf("%s is at version %v, and release %s ends at version %v: install the release that the cluster was upgraded to",
		what, n, r.Name, r.Newest))
}

// buildName is the linker's name for the release, or else the commit that it was built from, or the module's version that `go install` fetched.
func buildName() string {
	if name != "" {
		return name
	}
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return fmt.Sprintf("devel-%.7s", setting.Value)
			}
		}
		if info.Main.Sum != "" {
			return info.Main.Version
		}
	}
	return "devel"
}
