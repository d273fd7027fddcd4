package main

import (
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func eachFlag(cmd *cobra.Command, visit func(name string, flag *pflag.Flag)) {
	cmd.LocalFlags().VisitAll(func(flag *pflag.Flag) { visit(cmd.CommandPath()+" --"+flag.Name, flag) })
	for _, below := range cmd.Commands() {
		eachFlag(below, visit)
	}
}

func TestEveryIntegerFlagIsDecimal(t *testing.T) {
	eachFlag(rootCommand(), func(name string, flag *pflag.Flag) {
		if !strings.Contains(flag.Value.Type(), "int") {
			return
		}
		if err := flag.Value.Set("0109"); err != nil || flag.Value.String() != "109" {
			t.Errorf("%s reads 0109 as %s, with error %v", name, flag.Value, err)
		}
		for _, text := range []string{"0x10", "0b1", "1_0"} {
			if flag.Value.Set(text) == nil {
				t.Errorf("%s reads %s as %s", name, text, flag.Value)
			}
		}
	})
}

func TestAnEmptyFlagIsNotTakenForItsDefault(t *testing.T) {
	eachFlag(rootCommand(), func(name string, flag *pflag.Flag) {
		if flag.Value.Set("") == nil && !slices.Contains(mayBeEmpty, flag.Name) {
			t.Errorf("%s may be empty", name)
		}
	})
}

func TestNoListFlagDropsALine(t *testing.T) {
	eachFlag(rootCommand(), func(name string, flag *pflag.Flag) {
		if kind := flag.Value.Type(); !strings.HasSuffix(kind, "Slice") && !strings.HasSuffix(kind, "Array") {
			return
		}
		for _, text := range []string{"1\n2", "1,2\r\n3", " \n1"} {
			if flag.Value.Set(text) == nil {
				t.Errorf("%s reads %q as %s", name, text, flag.Value)
			}
		}
		if err := flag.Value.Set("1\n"); err != nil {
			t.Errorf("%s refuses a single line: %v", name, err)
		}
	})
}

func TestNoTimeInAFlagIsNegative(t *testing.T) {
	eachFlag(rootCommand(), func(name string, flag *pflag.Flag) {
		if flag.Value.Type() == "duration" && flag.Value.Set("-1s") == nil {
			t.Errorf("%s may be negative", name)
		}
	})
}
