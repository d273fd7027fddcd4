//go:build !release

package main

import (
	"context"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	"github.com/tollgate-clearing/tollgate/internal/ops/cli"
)

func TestOnlyADrillThatIsAskedForWronglyIsMalformed(t *testing.T) {
	shorttest.Skip(t)
	interrupted, interrupt := context.WithCancel(t.Context())
	interrupt()
	for line, malformed := range map[string]bool{
		"drill --json nothing":               true,
		"drill --json long-life --window 5s": true,
		"drill --json liars":                 false,
	} {
		var out strings.Builder
		root, args := rootCommand(), strings.Fields(line)
		root.SetArgs(args)
		root.SetOut(&out)
		cmd, err := root.ExecuteContextC(interrupted)
		if err == nil {
			t.Fatalf("%s passed", line)
		}
		cli.PrintMistake(cmd, args, err)
		if strings.Contains(out.String(), `"malformed"`) != malformed {
			t.Errorf("%s printed %q", line, &out)
		}
	}
}
