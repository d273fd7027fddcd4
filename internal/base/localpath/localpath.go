// Package localpath keeps an address of another machine from being taken for a path on this one.
// The system would make a folder named "s3:", and its owner would believe in a copy off site.
package localpath

import (
	"fmt"
	"regexp"
	"strings"
)

// remote matches the start of a URL, even one that has lost its slashes, and of an address for scp.
var remote = regexp.MustCompile(`^\s*(?:[\w.+@-]+:/|(?i:s3[an]?|gs|az|https?):)`)

// Check refuses a path that looks like a URL. It repeats only the start, since the rest may hold a secret.
func Check(path string) error {
	if start := remote.FindString(path); start != "" {
		return fmt.Errorf("it begins with %q, like a URL, where a path on this machine is meant: give one, with ./ before it if it has such a name", start)
	}
	return nil
}

// CheckPlace is Check for an address that may also be a bucket's. A whole URL passes, since whoever opens it will judge it.
func CheckPlace(address string) error {
	if err := Check(address); err != nil && !strings.Contains(address, "://") {
		return fmt.Errorf("an address that is not s3://BUCKET names a folder, but %w", err)
	}
	return nil
}
