package main

import (
	"errors"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// Each case is too large for one call.
func TestABadRunOfAccountsOpensNothing(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	operator := localtest.Operator(t, c)

	var refused *client.Error
	err := operator.OpenAccounts(t.Context(), client.AccountRun{First: math.MaxUint64 - 9, Count: 70_000, Owner: 1, Currency: "EUR"})
	if !errors.As(err, &refused) || refused.Code != client.Malformed || refused.Unknown {
		t.Errorf("a run past the last number gave error %v", err)
	}
	for _, line := range []string{"18446744073709551615,1,1,EUR,0", "100000,1,1,EUR,-1.00", "100000,1,1,EUR,2.00,1.00"} {
		file := filepath.Join(t.TempDir(), "accounts.csv")
		noError(t, os.WriteFile(file, []byte("1,65536,1,EUR,0\n"+line+"\n"), 0o600))
		output, err := exec.Command(c.Binary, "account", "open", "--file", file, "--cluster", c.Dir).CombinedOutput()
		if err == nil || !strings.Contains(string(output), "accounts.csv:2: ") {
			t.Errorf("the line %s gave %v: %s", line, err, output)
		}
	}
	for _, account := range []uint64{1, 65_530} {
		if _, err := operator.Account(t.Context(), account); !errors.As(err, &refused) || refused.Unknown {
			t.Errorf("reading account %d, which should not be open, gave error %v", account, err)
		}
	}
}
