//go:build heavy

package server_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// A gateway watches the health of services with very long names. It finishes every message, reads every answer, and breaks no limit.
func TestOpenHealthWatchesHoldLittleMemory(t *testing.T) {
	const watches, nameBytes = 1000, 1<<20 - 100 // it may open 2,048
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	gateway := domain.Terminal(9, 1)
	check(t, c.Enrol(identity.Gateway(gateway)))
	settings, err := client.LoadCredentials(c.TerminalDir(gateway))
	check(t, err)
	conn, err := grpc.NewClient(c.Config.Server(1).Door, grpc.WithTransportCredentials(credentials.NewTLS(settings)))
	check(t, err)
	defer conn.Close()

	before, err := c.LiveHeap(t.Context(), 1)
	check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 80*time.Second)
	defer cancel()
	began := time.Now()
	for i := range watches {
		watch, err := healthpb.NewHealthClient(conn).Watch(ctx, &healthpb.HealthCheckRequest{Service: fmt.Sprint(i, strings.Repeat("x", nameBytes))})
		if err == nil {
			_, _ = watch.Recv() // a refusal will do
		}
	}
	took := time.Since(began).Round(time.Second)
	time.Sleep(12 * time.Second) // longer than a caller may make no progress

	after, err := c.LiveHeap(t.Context(), 1)
	check(t, err)
	if grown := (after - before) >> 20; grown > 128 {
		t.Errorf("%d watches took %v to open, and hold %d MiB of the server's live heap", watches, took, grown)
	}
}
