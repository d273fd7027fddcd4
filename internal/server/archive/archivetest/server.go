// Package archivetest runs an S3 server on loopback for tests and drills, and makes it fail on demand.
// The server is gofakes3, and keeps its objects in memory.
package archivetest

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
)

// Faults are what is wrong with a Server. The zero value is nothing.
type Faults struct {
	Down  bool          // connections are dropped with no answer
	Delay time.Duration // before each request is looked at
	Full  bool          // uploads are refused

	CorruptReads   bool // a bit of each answer is flipped, and the object stays right
	CorruptUploads bool // a bit of each upload is flipped, for good, after the store has checked it
	StallReads     bool // each answer stops half way
	IgnoreRanges   bool // the whole object is sent, whatever part was asked for
	NoConditions   bool // an upload with If-None-Match is refused, as not implemented
}

// A Server has one bucket.
type Server struct {
	// Address is for archive.Open, in this process or another. Settings can be added after an "&".
	Address string

	http   *http.Server
	s3     http.Handler
	faults atomic.Pointer[Faults]
}

// Start starts a server, and writes the file of its credentials in a folder.
func Start(dir string) (*Server, error) {
	const bucket = "archive"
	backend, credentials := s3mem.New(), filepath.Join(dir, "s3-credentials")
	err := errors.Join(backend.CreateBucket(bucket),
		os.WriteFile(credentials, []byte("[default]\naws_access_key_id = test\naws_secret_access_key = test\n"), 0o600))
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	settings := url.Values{"endpoint": {"http://" + listener.Addr().String()}, "credentials": {credentials}}
	s := &Server{Address: "s3://" + bucket + "/history?" + settings.Encode(), s3: gofakes3.New(backend).Server()}
	s.Set(Faults{})
	s.http = &http.Server{Handler: http.HandlerFunc(s.serve)}
	go func() { _ = s.http.Serve(listener) }() // until Close
	return s, nil
}

// Set replaces the faults, for requests that have not yet arrived.
func (s *Server) Set(faults Faults) { s.faults.Store(&faults) }

// Close stops the server, after which connections are refused.
func (s *Server) Close() { s.http.Close() }

func (s *Server) serve(w http.ResponseWriter, r *http.Request) {
	faults := s.faults.Load()
	if faults.Down {
		panic(http.ErrAbortHandler)
	}
	body, err := io.ReadAll(r.Body) // until it is read, the request's context does not notice a caller that has left
	if err != nil {
		return
	}
	select {
	case <-time.After(faults.Delay):
	case <-r.Context().Done():
		return
	}
	upload := r.Method == http.MethodPut
	if upload && faults.Full {
		http.Error(w, "<Error><Code>InsufficientStorage</Code><Message>The disks are full.</Message></Error>", http.StatusInsufficientStorage)
		return
	}
	if upload && faults.NoConditions && r.Header.Get("If-None-Match") != "" {
		http.Error(w, "<Error><Code>NotImplemented</Code></Error>", http.StatusNotImplemented)
		return
	}
	if upload && faults.CorruptUploads {
		flip(body)
		r.Header.Del("Content-Md5")
	}
	if faults.IgnoreRanges {
		r.Header.Del("Range")
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	answer := httptest.NewRecorder()
	s.s3.ServeHTTP(answer, r)
	content := answer.Body.Bytes()
	download := r.Method == http.MethodGet && answer.Code < 300
	if download && faults.CorruptReads {
		flip(content)
	}
	maps.Copy(w.Header(), answer.Header())
	w.WriteHeader(answer.Code)
	if download && faults.StallReads {
		w.Write(content[:len(content)/2])
		w.(http.Flusher).Flush()
		<-r.Context().Done()
		return
	}
	w.Write(content)
}

func flip(b []byte) {
	if len(b) > 0 {
		b[len(b)/2] ^= 1
	}
}
