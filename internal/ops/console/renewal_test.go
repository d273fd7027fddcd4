package console

import (
	"context"
	"errors"
	"os/exec"
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestAnOpenConsoleTakesUpItsRenewedCertificate(t *testing.T) {
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	c.HangUp()
	settings, err := client.LoadCredentials(c.OperatorDir())
	if err != nil {
		t.Fatal(err)
	}
	open, err := dial(c.Config.Doors(), settings)
	if err != nil {
		t.Fatal(err)
	}
	defer open.close()
	for _, step := range [][]string{
		{"authority", "rotate", "--dir"}, {"keys", "--until", "copied", "--timeout", "1m", "--cluster"},
		{"renew", "--terminals", "--dir"}, {"keys", "--until", "terminals", "--timeout", "1m", "--cluster"}, {"status", "--cluster"},
	} {
		localtest.Eventually(t, func(context.Context) error {
			if down := open.look().Servers[0].Down; down != "" {
				return errors.New(down)
			}
			return nil
		})
		if out, err := exec.Command(c.Binary, append(step, c.Dir)...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %v: %s", step, err, out)
		}
	}
}
