package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"
)

// durationsFile only orders the jobs and splits the long ones. Every run leaves a fresh one among its logs.
const durationsFile = ".ci/durations.txt"

// durations are by a job's group, so a package's is the sum of its parts.
type durations map[string]time.Duration

func (d durations) of(group string) time.Duration {
	if took, known := d[group]; known {
		return max(took, time.Second)
	}
	if strings.HasPrefix(group, "build:") {
		return 10 * time.Second
	}
	return time.Minute
}

func readDurations(path string) (durations, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	d := durations{}
	for line := range strings.Lines(string(text)) {
		var group string
		var seconds int
		if _, err := fmt.Sscan(line, &group, &seconds); err != nil {
			return nil, fmt.Errorf("%s: %q is not a job and its seconds: %w", path, line, err)
		}
		d[group] = time.Duration(seconds) * time.Second
	}
	return d, nil
}

func (d durations) write(path string) error {
	var text strings.Builder
	for _, group := range slices.Sorted(maps.Keys(d)) {
		fmt.Fprintf(&text, "%s %.0f\n", group, d[group].Seconds())
	}
	return os.WriteFile(path, []byte(text.String()), 0o644)
}
