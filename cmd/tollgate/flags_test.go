package main

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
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

func TestEveryBucketInAnExampleIsAccepted(t *testing.T) {
	buckets := regexp.MustCompile(`--(\S+) '?(s3://[^\s']+)`)
	for _, cmd := range rootCommand().Commands() {
		for _, given := range buckets.FindAllStringSubmatch(cmd.Example, -1) {
			if flag := cmd.Flags().Lookup(given[1]); flag != nil && flag.Value.Set(given[2]) != nil {
				t.Errorf("%s refuses %s", cmd.Name(), given[0])
			}
		}
	}
}

func TestAURLIsNeverTakenForAFolder(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play(`
$ tollgate init --dir s3://ledger/c?secret
tollgate: --dir: it begins with "s3:/", like a URL, where a path on this machine is meant: ...
[exit 1]
$ refused() { ! timeout 20 tollgate "$@" &>/dev/null && test -z "$(ls)" || echo "$@"; }
$ for url in gs://ledger/b s3:/ledger/b S3:ledger/b db1:/backups me@db1:/backups; do \
    refused backup $url; refused request $url; refused export $TOLLGATE_CLUSTER/archive $url; refused up --dir $url; \
    refused init --data $url; refused init --sync-marker $url; refused format --bundle $TOLLGATE_CLUSTER/servers/1 --data $url; \
    refused init --backups $url; tollgate salvage a $url --to b 2>&1 | grep -q "like a URL" || echo salvage; \
    TOLLGATE_CONFIG=$url refused context save a --cluster $TOLLGATE_CLUSTER; done
$ tollgate backup monday-09:00/b >/dev/null && tollgate request ./s3:/till >/dev/null && ls
monday-09:00
s3:
`)
}
