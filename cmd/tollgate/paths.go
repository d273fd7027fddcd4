package main

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tollgate-clearing/tollgate/internal/base/localpath"
)

// Help says which flags and arguments are paths, so a new one is checked without being listed here.
var (
	pathWord  = regexp.MustCompile(`(?i)\b(folder|dir|file|program|credentials)\b`)
	placeWord = regexp.MustCompile("`place`|PLACE|s3://")
)

// checkPath checks the value of a flag or an argument, if its help says that it is a path.
func checkPath(help, value string) error {
	switch {
	case placeWord.MatchString(help):
		return localpath.CheckPlace(value)
	case pathWord.MatchString(help):
		return localpath.Check(value)
	}
	return nil
}

// A pathFlag refuses a URL that would be taken for a local path.
type pathFlag struct {
	pflag.Value
	help string // read only if the flag is given: reading every flag's would slow each start
}

type errNotLocal struct{ error }

func (p pathFlag) Set(text string) error {
	if err := checkPath(p.help, text); err != nil {
		return errNotLocal{err}
	}
	return p.Value.Set(text)
}

// checkPathArguments does the same for a command's arguments.
func checkPathArguments(cmd *cobra.Command) {
	use, _, _ := strings.Cut(cmd.Use, " --")
	names, checkOthers := strings.Fields(use)[1:], cmd.Args
	if len(names) == 0 {
		return
	}
	if checkOthers == nil {
		checkOthers = cobra.ArbitraryArgs
	}
	cmd.Args = cobra.MatchAll(checkOthers, func(_ *cobra.Command, args []string) error {
		for i, arg := range args {
			name := names[min(i, len(names)-1)] // the last may stand for several
			if err := checkPath(name, arg); err != nil {
				return fmt.Errorf("%s: %w", strings.Trim(name, "[.]"), err)
			}
		}
		return nil
	})
}
