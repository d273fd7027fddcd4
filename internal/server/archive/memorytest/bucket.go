// Package memorytest gives tests a bucket that is reached with no socket, so that it works in a bubble of testing/synctest.
package memorytest

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/minio/minio-go/v7"
)

// A Gateway stands before the store. It reports whether it has answered a request itself.
type Gateway func(http.ResponseWriter, *http.Request) (answered bool)

// Bucket returns the address of an empty one, which lasts as long as the test.
func Bucket(t testing.TB, gateway Gateway) string {
	t.Helper()
	backend, credentials := s3mem.New(), filepath.Join(t.TempDir(), "credentials")
	if err := backend.CreateBucket("bucket"); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(credentials, []byte("[default]\naws_access_key_id = test\naws_secret_access_key = test\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	host, store := strings.ToLower(rand.Text())+".invalid", gofakes3.New(backend).Server()
	handlers.Store(host, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !gateway(w, r) {
			store.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(func() { handlers.Delete(host) })
	return fmt.Sprintf("s3://bucket/place?endpoint=http://%s&credentials=%s", host, credentials)
}

// Page answers as a proxy does that serves a file of its own.
func Page(w http.ResponseWriter, status int, text string) {
	w.Header().Set("ETag", `"5f3c-2e"`)
	w.Header().Set("Last-Modified", "Fri, 01 Jan 2027 00:00:00 GMT")
	w.WriteHeader(status)
	fmt.Fprint(w, text)
}

var handlers sync.Map // by host

func init() {
	usual := minio.DefaultTransport
	minio.DefaultTransport = func(secure bool) (*http.Transport, error) {
		transport, err := usual(secure)
		if err == nil {
			transport.RegisterProtocol("http", inMemory{})
		}
		return transport, err
	}
}

type inMemory struct{}

func (inMemory) RoundTrip(request *http.Request) (*http.Response, error) {
	if !strings.HasSuffix(request.URL.Host, ".invalid") {
		return nil, http.ErrSkipAltProtocol
	}
	handler, found := handlers.Load(request.URL.Host)
	if !found {
		return nil, fmt.Errorf("the test of bucket %s has ended", request.URL.Host)
	}
	request = request.Clone(request.Context())
	request.Header.Set("Content-Length", fmt.Sprint(request.ContentLength))
	if request.Body == nil {
		request.Body = http.NoBody
	}
	answer := httptest.NewRecorder()
	handler.(http.Handler).ServeHTTP(answer, request)
	return answer.Result(), request.Context().Err()
}
