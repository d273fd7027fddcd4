//go:build heavy

package server_test

import (
	"context"
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// stallableLog restarts a server with a pipe for its log. After stall, a write to that blocks, as one to a stalled disk or journal does.
func stallableLog(t *testing.T, c *localcluster.Cluster, id domain.MachineID) (stall func()) {
	c.Kill(id)
	path := c.LogPath(id)
	if err := errors.Join(os.Remove(path), syscall.Mkfifo(path, 0o600)); err != nil {
		t.Fatal(err)
	}
	pipe, err := syscall.Open(path, syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(c.Restart(id), os.Remove(path), os.WriteFile(path, nil, 0o600), c.WaitReady(t.Context())); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Kill(id); syscall.Close(pipe) })
	return func() {
		for err := error(nil); err == nil; {
			_, err = syscall.Write(pipe, []byte{'\n'})
		}
	}
}

func TestADoorWhoseLogHasStalledStillAnswersInTime(t *testing.T) {
	c := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 3, Partitionable: true})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 2, Owner: 1, Currency: "EUR", OpeningBalance: 1000})
	const door = domain.MachineID(2)
	stall := stallableLog(t, c, door)
	tls, err := client.LoadCredentials(localtest.Enrol(t, c, "1.1"))
	if err != nil {
		t.Fatal(err)
	}
	conn, err := client.Connect(t.Context(), c.Config.Doors()[door-1], client.Config{TLS: tls})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	read := &pb.Request{Body: &pb.Request_GetAccount{GetAccount: &pb.GetAccountRequest{Account: 1}}}
	localtest.Eventually(t, func(ctx context.Context) error {
		_, err := conn.Do(ctx, read)
		return err
	})

	stall()
	c.Isolate(door)
	began := time.Now()
	_, err = conn.Do(t.Context(), read)
	if took := time.Since(began); took > 2500*time.Millisecond {
		t.Errorf("the door never answered: after %v the client gave up with %q", took.Round(time.Millisecond), err)
	}
}
