package main

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// mayBeEmpty are the flags for which an empty value is harmless, undoes a setting, or is refused in better words. For any other it is
// a script's mistake, such as a variable that was not set. To take it for the default would drop a voter, or a backup's key.
var mayBeEmpty = []string{"memo", "reference", "cursor", "id", "key", "at", "names", "proxies"}

// seemsAList are the flags that people repeat to mean "this too", as they do a payer's --from. Any other may be repeated to override a script's default.
var seemsAList = []string{"file", "to", "amount", "voter", "revoked"}

var (
	errEmpty    = errors.New("empty value")
	errLines    = errors.New("several lines")
	errRepeated = errors.New("given twice")
	errNegative = errors.New("negative time")
)

// A decimal is an integer flag in which a leading zero does not mean octal: 00001000 is a thousand.
type decimal struct{ pflag.Value }

func (d decimal) Set(text string) error {
	if strings.HasPrefix(d.Type(), "uint") {
		n, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return err
		}
		return d.Value.Set(strconv.FormatUint(n, 10))
	}
	n, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return err
	}
	return d.Value.Set(strconv.FormatInt(n, 10))
}

// A nonEmpty is a flag for text, or for a list of texts, that refuses an empty value.
type nonEmpty struct{ pflag.Value }

func (n nonEmpty) Set(text string) error {
	if strings.TrimSpace(text) == "" {
		return errEmpty
	}
	return n.Value.Set(text)
}

// A oneLine is a list flag that refuses a value of several lines, of which pflag would read only the first, or make one item.
type oneLine struct{ pflag.Value }

func (o oneLine) Set(text string) error {
	if strings.Contains(strings.Trim(text, "\r\n"), "\n") {
		return errLines
	}
	return o.Value.Set(text)
}

// A nonNegative is a flag for a length of time. A negative one would be taken for the default.
type nonNegative struct{ pflag.Value }

func (n nonNegative) Set(text string) error {
	if d, err := time.ParseDuration(text); err == nil && d < 0 {
		return errNegative
	}
	return n.Value.Set(text)
}

// A single is a flag that refuses a second value, which pflag would put in place of the first.
type single struct {
	pflag.Value
	given *string
}

func (s *single) Set(text string) error {
	if s.given != nil && *s.given != text {
		return errRepeated
	}
	s.given = &text
	return s.Value.Set(text)
}

// makeFlagsStrict changes the flags of a command and of all below it, so that a new flag cannot be forgotten.
func makeFlagsStrict(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		if _, isList := flag.Value.(pflag.SliceValue); isList {
			flag.Value = oneLine{flag.Value}
		} else if slices.Contains(seemsAList, flag.Name) || flag.Name == "from" && flag.Value.Type() == "uint64" {
			flag.Value = &single{Value: flag.Value}
		}
		if strings.HasPrefix(flag.Value.Type(), "string") {
			flag.Value = pathFlag{flag.Value, flag.Usage}
		}
		switch kind := flag.Value.Type(); {
		case strings.HasPrefix(kind, "int") || strings.HasPrefix(kind, "uint"):
			flag.Value = decimal{flag.Value}
		case strings.HasPrefix(kind, "string") && !slices.Contains(mayBeEmpty, flag.Name):
			flag.Value = nonEmpty{flag.Value}
		case kind == "duration":
			flag.Value = nonNegative{flag.Value}
		}
		if flag.DefValue == "[]" || flag.DefValue == "0s" {
			flag.DefValue = "" // or help would show it
		}
	})
	checkPathArguments(cmd)
	for _, below := range cmd.Commands() {
		makeFlagsStrict(below)
	}
}

// explainFlag puts plain words in place of pflag's, for a flag that is refused above or is not a number.
func explainFlag(_ *cobra.Command, err error) error {
	invalid, isValue := errors.AsType[*pflag.InvalidValueError](err)
	if !isValue {
		return err
	}
	flag := invalid.GetFlag()
	if notLocal, ok := errors.AsType[errNotLocal](err); ok {
		return fmt.Errorf("--%s: %w", flag.Name, notLocal)
	}
	switch {
	case errors.Is(err, errEmpty):
		return fmt.Errorf("--%s is empty: give it a value, or leave it out", flag.Name)
	case errors.Is(err, errLines):
		return fmt.Errorf("--%s has several lines: repeat the flag for each", flag.Name)
	case errors.Is(err, errRepeated):
		return fmt.Errorf("--%s is given twice, and takes one value: keep one", flag.Name)
	case errors.Is(err, errNegative):
		return fmt.Errorf("--%s is negative: give a length of time, such as 10s", flag.Name)
	}
	if _, isStrconv := errors.AsType[*strconv.NumError](err); !isStrconv {
		return err
	}
	wanted := "a whole number"
	switch kind := flag.Value.Type(); kind {
	case "bool":
		wanted = "true or false"
	case "float64":
		wanted = "a number"
	case "uint16", "uint32", "uint64":
		wanted += " from 0 to 2^" + kind[len("uint"):] + "-1"
	}
	return fmt.Errorf("--%s takes %s, and not %q", flag.Name, wanted, invalid.GetValue())
}
