package archive

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
	"github.com/tollgate-clearing/tollgate/internal/server/archive/memorytest"
)

// behindProxy returns a place with one object. Once that is stored, a proxy answers all requests with a page.
func behindProxy(t *testing.T, status int, page string) (*Place, Object) {
	down := false
	place, err := Open(memorytest.Bucket(t, func(w http.ResponseWriter, _ *http.Request) bool {
		if down {
			memorytest.Page(w, status, page)
		}
		return down
	}))
	if err != nil {
		t.Fatal(err)
	}
	o, err := place.Put(t.Context(), "folder/first", strings.NewReader("content"), 7)
	if err != nil {
		t.Fatal(err)
	}
	down = true
	return place, o
}

func TestAProxysPageIsNoAnswerOfTheStore(t *testing.T) {
	for _, page := range []string{"<html><body>Down</body></html>", `<?xml version="1.0"?><Status>Down</Status>`, `{"status": "down"}`} {
		bubbletest.Run(t, func(t *testing.T) {
			place, o := behindProxy(t, http.StatusOK, page)
			_, listing := place.List(t.Context())
			_, writing := place.Put(t.Context(), "folder/second", strings.NewReader("content"), 7)
			for doing, err := range map[string]error{"listing": listing, "writing": writing, "reading": place.Verify(t.Context(), o), "removing": place.Remove(t.Context(), o.Name)} {
				if err == nil || errors.Is(err, ErrCorrupt) || errors.Is(err, ErrMissing) {
					t.Errorf("with the page %s, %s gives %v", page, doing, err)
				}
			}
		})
	}
}

func TestAnObjectThatIsCutShortInABucketIsDamaged(t *testing.T) {
	place, err := Open(memorytest.Bucket(t, func(http.ResponseWriter, *http.Request) bool { return false }))
	if err != nil {
		t.Fatal(err)
	}
	o, err := place.Put(t.Context(), "folder/object", strings.NewReader("content"), 7)
	_, again := place.Put(t.Context(), o.Name, strings.NewReader("con"), 3)
	if err := errors.Join(err, again); err != nil {
		t.Fatal(err)
	}
	if err := place.Verify(t.Context(), o); !errors.Is(err, ErrCorrupt) {
		t.Errorf("reading gives %v", err)
	}
}

func TestAnErrorQuotesAPageAsOneShortLineOfUTF8(t *testing.T) {
	for _, page := range []string{"Dienst nicht\r\nverf\xfcgbar", "x" + strings.Repeat("ü", 2000), "<Error><Message>" + strings.Repeat("long ", 10_000) + "</Message></Error>"} {
		bubbletest.Run(t, func(t *testing.T) {
			place, o := behindProxy(t, http.StatusServiceUnavailable, page)
			text := place.Verify(t.Context(), o).Error()
			if !utf8.ValidString(text) || strings.Contains(text, "\n") || len(text) > 2000 {
				t.Errorf("the error has %d bytes: %.300q", len(text), text)
			}
		})
	}
}
