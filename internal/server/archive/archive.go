// Package archive keeps named objects in a place: a folder, or a store that speaks S3.
//
// An object is written once and never replaced. Every call ends if the place falls silent. Only a listing is
// tried again unasked: the caller knows whether to Repeat any other call, or to go to another place.
package archive

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/localpath"
)

// These say what a place answered. Any other error means that it could not be used just now.
var (
	ErrExists  = errors.New("the name is taken")
	ErrMissing = errors.New("there is no such object")
	ErrCorrupt = errors.New("the object is not what was put")
	ErrFull    = errors.New("there is no room")
)

const defaultTimeout = 10 * time.Second

// An Object is what to remember of an upload, in order to read it and to check it.
type Object struct {
	Name   string
	Size   int64
	SHA256 [sha256.Size]byte
}

// FreshName returns a name that begins with stem, and that nobody has used. Every attempt to upload
// needs one. Otherwise, in a bucket, a deposed leader's damaged upload could replace the copy that its successor has verified.
func FreshName(stem string) string { return stem + "." + strings.ToLower(rand.Text()) }

// A Place is one folder or bucket. Any number of goroutines may use it at once.
type Place struct {
	address string
	store   store
	timeout time.Duration

	calls, listings chan struct{} // a slot for each that is in progress
	progress        atomic.Uint64 // rises whenever one of them makes any
	leastDrain      atomic.Int64  // the time that an upload has beyond the timeout, since one timed out
}

// A store's methods may block for ever, whatever their context says.
type store interface {
	put(ctx context.Context, o Object, md5 []byte, content io.Reader) error
	// get copies part of an object, or less if the object ends there. A length of whole means all of it.
	get(ctx context.Context, name string, offset, length int64, to io.Writer) error
	// list visits, in order, the objects below a folder whose names come after one, until visit returns false.
	list(ctx context.Context, folder, after string, visit func(Object) bool) error
	// remove succeeds if there is no such object.
	remove(ctx context.Context, name string) error
	// mayPass reports whether a request that has failed is worth repeating.
	mayPass(error) bool
}

const whole = -1

// Open returns the place at an address. It does not contact it, so a server can start while its archive is away.
//
//	/var/lib/archive
//	file:///mnt/archive?timeout=30s
//	s3://bucket/prefix?region=eu-west-1
//	s3://bucket?endpoint=https://store.example:9000&credentials=/etc/tollgate/store
//
// A folder must exist already. That does not show that its disk is mounted, which packages history and backup check. The credentials
// are a file in the form of ~/.aws/credentials. By default they come from AWS's usual variables, file or role.
func Open(address string) (*Place, error) {
	u := &url.URL{Scheme: "file", Path: address}
	if strings.Contains(address, "://") {
		var err error
		u, err = url.Parse(address)
		if err != nil || u.User != nil { // the address is left out, since it may hold a secret
			return nil, errors.New("an archive's address must be a path, or a URL with no user or password")
		}
	} else if err := localpath.CheckPlace(address); err != nil {
		return nil, err
	}
	p := &Place{address: address, timeout: defaultTimeout, calls: make(chan struct{}, maxCalls), listings: make(chan struct{}, maxCalls)}
	if err := p.configure(u); err != nil {
		return nil, fmt.Errorf("archive %s: %w", address, err)
	}
	return p, nil
}

// Folder returns the place's path, or nothing if it is a bucket.
func (p *Place) Folder() string {
	path, _ := p.store.(folder)
	return string(path)
}

func (p *Place) configure(u *url.URL) error {
	settings, err := url.ParseQuery(u.RawQuery)
	if err != nil {
		return err
	}
	take := func(name string) string {
		defer settings.Del(name)
		return settings.Get(name)
	}
	if timeout := take("timeout"); timeout != "" {
		p.timeout, err = time.ParseDuration(timeout)
		if err != nil || p.timeout <= 0 {
			return fmt.Errorf("the timeout %q is not a duration such as 30s", timeout)
		}
	}
	switch {
	case u.Scheme == "file" && u.Host == "" && u.Path != "":
		p.store = folder(u.Path)
	case u.Scheme == "s3":
		p.store, err = openBucket(u.Host, u.Path, take("endpoint"), take("region"), take("credentials"), p.timeout)
	default:
		err = errors.New("it is not a path, file:///path or s3://bucket/prefix")
	}
	if err == nil && len(settings) > 0 {
		return fmt.Errorf("unknown setting %s", settings.Encode())
	}
	return err
}

// String returns the place's address, which holds no secret.
func (p *Place) String() string { return p.address }

// Put stores so many bytes under a name, which may have slashes. When it returns nil, the place has said that they
// are durable; only Verify shows that it has them. After an error the name may hold anything, and must not be used again.
func (p *Place) Put(ctx context.Context, name string, content io.ReaderAt, size int64) (Object, error) {
	o := Object{Name: name, Size: size}
	strong, weak := sha256.New(), md5.New()
	hashes := io.Writer(strong)
	if p.Folder() == "" { // S3 has the store check an upload's MD5
		hashes = io.MultiWriter(strong, weak)
	}
	if _, err := io.CopyN(hashes, io.NewSectionReader(content, 0, size), size); err != nil {
		return Object{}, fmt.Errorf("reading what is to be archived as %s: %w", name, err)
	}
	strong.Sum(o.SHA256[:0])
	upload, began := &watchedUpload{place: p, content: io.NewSectionReader(content, 0, size)}, time.Now()
	err := p.call(ctx, name, size, io.Discard, func(ctx context.Context, w watch, _ io.Writer) error {
		upload.watch = w
		return p.store.put(ctx, o, weak.Sum(nil), upload)
	})
	upload.ended(err, time.Since(began))
	if err != nil {
		return Object{}, p.failed("writing", name, err)
	}
	return o, nil
}

// Fetch copies an object, and returns ErrCorrupt unless it was exactly what was put. After any error, discard the copy.
func (p *Place) Fetch(ctx context.Context, o Object, to io.Writer) error {
	hash := sha256.New()
	var size byteCount
	err := p.call(ctx, o.Name, o.Size, io.MultiWriter(hash, &size, to), func(ctx context.Context, _ watch, to io.Writer) error {
		return p.store.get(ctx, o.Name, 0, whole, to)
	})
	if err == nil && !bytes.Equal(hash.Sum(nil), o.SHA256[:]) {
		err = p.judgeMismatch(ctx, o, int64(size))
	}
	return p.failed("reading", o.Name, err)
}

// List returns every object's name and size.
func (p *Place) List(ctx context.Context) (objects []Object, _ error) {
	for o, err := range p.Each(ctx, ".", "") {
		if err != nil {
			return nil, err
		}
		objects = append(objects, o)
	}
	return objects, nil
}

// Each is List for the objects below a folder whose names come after one. An error is the last thing that it yields.
func (p *Place) Each(ctx context.Context, folder, after string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		last := after
		for ended := false; !ended; {
			err := p.Repeat(ctx, func() error {
				began := last
				err := p.list(ctx, folder, last, func(o Object) bool {
					last = o.Name
					return yield(o, nil)
				})
				ended = err == nil
				if !ended && last != began && p.store.mayPass(err) { // it has made progress, so it goes on as if it had not failed
					return nil
				}
				return err
			})
			if err != nil {
				yield(Object{}, p.failed("listing", "its objects", err))
				return
			}
		}
	}
}

// Remove deletes an object, if it is there.
func (p *Place) Remove(ctx context.Context, name string) error {
	return p.failed("removing", name, p.call(ctx, name, 0, io.Discard, func(ctx context.Context, _ watch, _ io.Writer) error { return p.store.remove(ctx, name) }))
}

// Verify reads an object back, as Fetch does.
func (p *Place) Verify(ctx context.Context, o Object) error { return p.Fetch(ctx, o, io.Discard) }

// ReaderAt reads an object with one request for each call, for as long as ctx lasts. If that is short, a folder's file is opened only once.
// It cannot check part of an object: that is for the object's own format, as in a segment.
func (p *Place) ReaderAt(ctx context.Context, o Object) io.ReaderAt {
	deadline, bounded := ctx.Deadline()
	if f, isFolder := p.store.(folder); isFolder && bounded && time.Until(deadline) <= p.timeout {
		return io.NewSectionReader(p.hold(ctx, f, o.Name), 0, o.Size)
	}
	return io.NewSectionReader(ranges{ctx, p, o.Name}, 0, o.Size)
}

type ranges struct {
	ctx   context.Context
	place *Place
	name  string
}

func (r ranges) ReadAt(b []byte, offset int64) (int, error) {
	if len(b) == 0 {
		return 0, nil
	}
	got := bytes.NewBuffer(b[:0:len(b)])
	err := r.place.call(r.ctx, r.name, int64(len(b)), got, func(ctx context.Context, _ watch, to io.Writer) error {
		return r.place.store.get(ctx, r.name, offset, int64(len(b)), to)
	})
	if err == nil && got.Len() != len(b) {
		err = ErrCorrupt
	}
	if err != nil {
		return 0, r.place.failed("reading", r.name, err)
	}
	return copy(b, got.Bytes()), nil
}

func (p *Place) failed(doing, name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("archive %s: %s %s: %w", p.address, doing, name, quoted{err})
}
