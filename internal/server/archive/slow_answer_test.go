package archive

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
)

// answerLate takes an upload at once, as a link's buffers do.
func answerLate(conn net.Conn, after time.Duration) {
	defer conn.Close()
	if request, err := http.ReadRequest(bufio.NewReader(conn)); err == nil {
		_, _ = io.Copy(io.Discard, request.Body)
		time.Sleep(after)
		_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\nETag: \"1\"\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
	}
}

func TestOnlyThePlacesTimeoutEndsAnUpload(t *testing.T) {
	credentials := filepath.Join(t.TempDir(), "credentials")
	if err := os.WriteFile(credentials, []byte("[default]\naws_access_key_id = test\naws_secret_access_key = test\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	bubbletest.Run(t, func(t *testing.T) {
		defer time.Sleep(time.Hour) // for any answer that was given up on
		place, err := Open("s3://bucket?endpoint=http://127.0.0.1:1&timeout=5m&credentials=" + credentials)
		if err != nil {
			t.Fatal(err)
		}
		transport := place.store.(*bucket).client.CredContext().Client.Transport.(watchedTransport).RoundTripper.(*http.Transport)
		transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
			ours, theirs := net.Pipe()
			go answerLate(theirs, 4*time.Minute)
			return ours, nil
		}
		if _, err := place.Put(t.Context(), "a", strings.NewReader("content"), 7); err != nil {
			t.Error(err)
		}
	})
}
