package archive

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
)

// A trickle answers every request with a page of one object, a byte each second.
type trickle struct{ page io.Reader }

func (trickle) RoundTrip(*http.Request) (*http.Response, error) {
	page := strings.NewReader("<ListBucketResult><Contents><Key>a</Key></Contents></ListBucketResult>")
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(trickle{page})}, nil
}

func (t trickle) Read(b []byte) (int, error) {
	time.Sleep(time.Second)
	return t.page.Read(b[:1])
}

func TestAPageThatComesSlowlyIsNotSilence(t *testing.T) {
	opened, _ := Open("s3://bucket?endpoint=http://127.0.0.1:1&credentials=unread")
	transport, watched := opened.store.(*bucket).client.CredContext().Client.Transport.(watchedTransport)
	if !watched {
		t.Fatal("a bucket's answers are not watched")
	}
	transport.RoundTripper = trickle{}
	client, err := minio.NewCore("127.0.0.1:1", &minio.Options{Transport: transport, Creds: credentials.NewStaticV4("key", "secret", ""), Region: "here"})
	if err != nil {
		t.Fatal(err)
	}
	bubbletest.Run(t, func(t *testing.T) {
		defer time.Sleep(time.Hour) // for any listing that was given up on
		place, _ := Open("/any")
		place.store = &bucket{client: client, name: "bucket"}
		if objects, err := place.List(t.Context()); len(objects) != 1 {
			t.Errorf("listed %v: %v", objects, err)
		}
	})
}
