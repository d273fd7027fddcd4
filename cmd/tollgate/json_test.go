package main

import (
	"encoding/json"
	"math/big"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// roundedNumber returns an integer that jq or JavaScript may round, if a line is JSON and has one.
// Every line of every transcript goes through it.
func roundedNumber(line string) string {
	if !strings.HasPrefix(line, "{") || !json.Valid([]byte(line)) {
		return ""
	}
	tokens := json.NewDecoder(strings.NewReader(line))
	tokens.UseNumber()
	for token, err := tokens.Token(); err == nil; token, err = tokens.Token() {
		number, _ := token.(json.Number)
		if n, whole := new(big.Int).SetString(string(number), 10); whole && n.BitLen() > 53 {
			return string(number)
		}
	}
	return ""
}

func TestLargeIDsAndAmountsArePrintedAsStrings(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Enrol(t, c, "1.1")
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir, "big=9007199254740993").play(`
$ has() { tollgate "$@" --json 2>/dev/null | grep -m1 "\"$big\""; }
$ has account open $big --owner 1 --currency JPY --balance $big
{...}
$ tollgate account open 8 --owner 2 --currency JPY >/dev/null; tollgate account show $big --json
{"id":"9007199254740993","owner":1,"currency":"JPY","floor":0,"balance":"9007199254740993",...}
$ id=$(tollgate payment new-id $big --as 1.1); tollgate pay --as 1.1 --id $id --from $big --to 8 --amount $big --currency JPY --reference r --json
{...}
$ has account list && has account statement $big && has account feed && has payment why $id && has payment find r
...
$ has confinement set 1.2 --account $big --limit $big --currency JPY && has settle && has audit && has acts
...
$ tollgate receipt get $id --as 1.1 >receipt && has receipt verify receipt --ca $TOLLGATE_CLUSTER/operator/ca.pem
{...}
$ tollgate status --json
{...}
`)
}

// A transcript finds a large number only if it happens to print one. This covers the commands that have no such transcript.
func TestCommandsWriteJSONOnlyThroughExactJSON(t *testing.T) {
	writesJSON := regexp.MustCompile(`\bjson\.(NewEncoder|Marshal\w*)\(|NewJSONHandler\(`)
	for _, folder := range []string{".", "../../internal/ops/cli", "../../internal/ops/console"} {
		paths, err := filepath.Glob(filepath.Join(folder, "*.go"))
		if err != nil || len(paths) == 0 {
			t.Fatalf("%s has no source: %v", folder, err)
		}
		for _, path := range paths {
			if strings.HasSuffix(path, "_test.go") || filepath.Base(path) == "saved.go" { // the file of contexts has no numbers
				continue
			}
			for line := range strings.Lines(read(t, path)) {
				if writesJSON.MatchString(line) && !strings.Contains(line, "exactjson.") {
					t.Errorf("%s may write a number that jq would round: use exactjson in\n%s", path, line)
				}
			}
		}
	}
}
