package archive

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"strings"

	"github.com/tollgate-clearing/tollgate/internal/base/printable"
)

// A proxy before a store may answer with a page of its own, and status 200. The S3 client takes that for whatever it has asked for.
//
// Invariant (durability): only an answer in the store's own form shows that a folder is empty, or that an object is stored, removed or damaged.

var errNotTheStores = errors.New("the answer does not come from an S3 store, but perhaps from a proxy before it")

// formWithin is how many bytes of an answer may come before its form shows.
const formWithin = 64 << 10

// checkForm refuses a success that lacks S3's form. Requests for credentials pass through it too, and are left alone.
func checkForm(request *http.Request, answer *http.Response) (_ *http.Response, err error) {
	if answer.StatusCode >= http.StatusMultipleChoices {
		return answer, nil
	}
	var seen bytes.Buffer
	start := io.TeeReader(io.LimitReader(answer.Body, formWithin), &seen)
	switch upload := request.Header.Get("Content-Md5") != ""; {
	case request.URL.Query().Has("list-type"):
		err = checkListing(start)
	case upload && answer.Header.Get("ETag") == "":
		err = errNotTheStores
	case upload, request.Method == http.MethodDelete:
		err = checkBlank(start)
	}
	if err != nil {
		answer.Body.Close()
		return nil, err
	}
	answer.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(&seen, answer.Body), answer.Body}
	return answer, nil
}

func checkListing(body io.Reader) error {
	for in := xml.NewDecoder(body); ; {
		token, err := in.Token()
		if err != nil {
			return errors.Join(errNotTheStores, err)
		}
		if root, is := token.(xml.StartElement); is && strings.HasPrefix(root.Name.Local, "ListBucket") {
			return nil
		} else if is {
			return errNotTheStores
		}
	}
}

func checkBlank(body io.Reader) error {
	text, err := io.ReadAll(body)
	if err == nil && len(bytes.TrimSpace(text)) > 0 {
		return errNotTheStores
	}
	return err
}

// judgeMismatch is given the size of a download that failed its checksum. An object may have any form, so a listing must bear out another size.
func (p *Place) judgeMismatch(ctx context.Context, o Object, size int64) error {
	if size == o.Size || p.Folder() != "" {
		return ErrCorrupt
	}
	for listed, err := range p.Each(ctx, path.Dir(o.Name), o.Name[:len(o.Name)-1]) {
		switch {
		case err != nil:
			return err
		case listed.Name == o.Name && listed.Size == size:
			return ErrCorrupt
		case listed.Name >= o.Name:
			return errNotTheStores
		}
	}
	return errNotTheStores
}

// A byteCount is how many have been written to it.
type byteCount int64

func (c *byteCount) Write(b []byte) (int, error) {
	*c += byteCount(len(b))
	return len(b), nil
}

// maxQuoted bounds what an error repeats of a place's own words.
const maxQuoted = 1024

// A quoted error may have a page of any size, in any encoding. Its text is one short line of UTF-8, since a health problem must be.
type quoted struct{ error }

func (q quoted) Unwrap() error { return q.error }

func (q quoted) Error() string {
	text := strings.Join(strings.Fields(q.error.Error()), " ")
	if len(text) > maxQuoted {
		text = text[:maxQuoted] + "..."
	}
	var line strings.Builder
	fmt.Fprint(printable.Writer(&line), text)
	return line.String()
}
