//go:build heavy

package attack

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// Server 3 is the one that the others dial. It starts again while strangers wait at all its ports.
func TestStrangersUseUpNeitherFilesNorPorts(t *testing.T) {
	const files = 512
	c := start(t, files)
	victim := c.Config.Server(3)
	defer flood(t, victim, files/2)()
	if err := c.Restart(3); err != nil {
		t.Fatal(err)
	}

	newcomer := must(client.LoadCredentials(localtest.Enrol(t, c, "1.2")))
	served := 0
	localtest.Eventually(t, func(ctx context.Context) error {
		if n := openFiles(c.Pid(3)); n > files*3/4 {
			t.Fatalf("%d of %d files are open", n, files)
		}
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		if err := fetch(ctx, "http://"+victim.Monitor+"/readyz"); err != nil { // so its leader has reached its peer port
			return err
		}
		conn, err := client.Connect(ctx, victim.Door, client.Config{TLS: newcomer})
		if err != nil {
			return err
		}
		conn.Close()
		served++
		if served < 2 {
			return errors.New("served only once")
		}
		return nil
	})
	if err := c.Crashes(); err != nil {
		t.Error(err)
	}
}
