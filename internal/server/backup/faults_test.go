package backup

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/server/archive/archivetest"
)

func startBucket(t *testing.T) *archivetest.Server {
	server, err := archivetest.Start(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Close)
	return server
}

// failingOnce returns the address of a bucket behind a proxy. That passes on the first of each request, but answers it with a status of its own.
func failingOnce(t *testing.T, status int, methods string) string {
	address, _ := url.Parse(startBucket(t).Address)
	settings := address.Query()
	endpoint, _ := url.Parse(settings.Get("endpoint"))
	store := httputil.NewSingleHostReverseProxy(endpoint)
	var seen sync.Map
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, again := seen.LoadOrStore(r.Method+Object{Name: r.URL.Path}.stem()+r.URL.RawQuery, true)
		if again || !strings.Contains(methods, r.Method) {
			store.ServeHTTP(w, r)
			return
		}
		store.ServeHTTP(httptest.NewRecorder(), r)
		http.Error(w, "no route", status)
	}))
	t.Cleanup(proxy.Close)
	settings.Set("endpoint", proxy.URL)
	address.RawQuery = settings.Encode()
	return address.String()
}

func TestARequestThatFailsOnceIsRepeated(t *testing.T) {
	for _, status := range []int{http.StatusServiceUnavailable, http.StatusTooManyRequests, http.StatusNotFound} {
		t.Run(http.StatusText(status), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, failingOnce(t, status, "GET DELETE"))
			r.both(1, 60)
			r.both(60, 180)
			r.expire(180)
			r.expectObjects(1, 1, 2)
			r.expectPlan(newest, "180 from 60 and 60")
			_, err := r.Check(t.Context())
			r.check(err)
		})
	}
}

// set stores a backup by hand.
func (r *rig) set(n int, recipients ...string) (bases []*Base) {
	for id := range r.keepers {
		b := r.base(id, n)
		r.check(r.Remove(r.t.Context(), b.Object.Name))
		b.Set = minute(n).String()
		b.Recipients = recipients
		r.check(r.publish(r.t.Context(), b))
		bases = append(bases, b)
	}
	return bases
}

func TestASetWhoseUploadsArrivedTwiceHasEachShardOnce(t *testing.T) {
	r := newRig(t, failingOnce(t, http.StatusBadGateway, "PUT"))
	r.check(r.publish(t.Context(), r.set(5)[0]))
	if plan := r.expectPlan(newest, "5 from 5 and 5"); plan.Shards[1].Shard != 1 {
		t.Errorf("shard 1 would be restored from a backup of shard %d", plan.Shards[1].Shard)
	}
}

func TestADoubledSlashInAPrefixMeansOne(t *testing.T) {
	r := newRig(t, strings.Replace(startBucket(t).Address, "/history?", "/prod//yearly/./?", 1))
	r.both(1, 2)
	r.expectPlan(newest, "2 from 1 and 1")
}
