// Package archive keeps named objects in a place: a folder, or a store that speaks S3.
//
// An object is written once and never replaced. Every call that a server makes ends within a time limit, and none
// is tried again here: the caller knows whether to wait, or to go to another place.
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
	"io/fs"
	"iter"
	"net/url"
	"strings"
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

const (
	defaultTimeout = 10 * time.Second
	// A call has the place's timeout, and as long as its bytes would take at this rate.
	slowestBytesPerSecond = 1 << 20
	// maxCalls bounds the calls in progress at one place, including those that have been
	// given up on but are stuck in the kernel. Further calls wait, within their time limit.
	maxCalls = 64
)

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
	calls   chan struct{}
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
}

const whole = -1

// Open returns the place at an address. It does not contact it, so a server can start while its archive is away.
//
//	/var/lib/archive
//	file:///mnt/archive?timeout=30s
//	s3://bucket/prefix?region=eu-west-1
//	s3://bucket?endpoint=https://store.example:9000&credentials=/etc/tollgate/store
//
// A folder must exist already. That does not show that its disk is mounted, which package history checks. The credentials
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
	p := &Place{address: address, timeout: defaultTimeout, calls: make(chan struct{}, maxCalls)}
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
		p.store, err = openBucket(u.Host, u.Path, take("endpoint"), take("region"), take("credentials"))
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
	strong, weak := sha256.New(), md5.New() // S3 has the store check an upload's MD5
	if _, err := io.CopyN(io.MultiWriter(strong, weak), io.NewSectionReader(content, 0, size), size); err != nil {
		return Object{}, fmt.Errorf("reading what is to be archived as %s: %w", name, err)
	}
	strong.Sum(o.SHA256[:0])
	err := p.call(ctx, name, size, io.Discard, func(ctx context.Context, _ io.Writer) error {
		return p.store.put(ctx, o, weak.Sum(nil), io.NewSectionReader(content, 0, size))
	})
	if err != nil {
		return Object{}, p.failed("writing", name, err)
	}
	return o, nil
}

// Fetch copies an object, and returns ErrCorrupt unless it was exactly what was put. After any error, discard the copy.
func (p *Place) Fetch(ctx context.Context, o Object, to io.Writer) error {
	hash := sha256.New()
	err := p.call(ctx, o.Name, o.Size, io.MultiWriter(hash, to), func(ctx context.Context, to io.Writer) error {
		return p.store.get(ctx, o.Name, 0, whole, to)
	})
	if err == nil && !bytes.Equal(hash.Sum(nil), o.SHA256[:]) {
		err = ErrCorrupt
	}
	return p.failed("reading", o.Name, err)
}

// List returns every object's name and size. It is for commands, and ends only when ctx does or the place has answered.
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
		if err := p.store.list(ctx, folder, after, func(o Object) bool { return yield(o, nil) }); err != nil {
			yield(Object{}, p.failed("listing", "its objects", err))
		}
	}
}

// Timeout is how long the place may take to begin an answer.
func (p *Place) Timeout() time.Duration { return p.timeout }

// Remove deletes an object, if it is there.
func (p *Place) Remove(ctx context.Context, name string) error {
	return p.failed("removing", name, p.call(ctx, name, 0, io.Discard, func(ctx context.Context, _ io.Writer) error { return p.store.remove(ctx, name) }))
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
	err := r.place.call(r.ctx, r.name, int64(len(b)), got, func(ctx context.Context, to io.Writer) error {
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

// call does some work within its time limit. The work has a goroutine of its own, since nothing can interrupt a read
// of a network folder that has hung. Its output comes through a pipe, so none reaches the caller after call has returned.
func (p *Place) call(ctx context.Context, name string, size int64, output io.Writer, work func(context.Context, io.Writer) error) error {
	if !fs.ValidPath(name) || name == "." {
		return errors.New("the name is not a plain relative path")
	}
	limit := p.timeout + time.Duration(float64(size)/slowestBytesPerSecond*float64(time.Second))
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	select {
	case p.calls <- struct{}{}:
	case <-ctx.Done():
		return fmt.Errorf("waiting behind %d other calls: %w", maxCalls, ctx.Err())
	}
	from, to := io.Pipe()
	context.AfterFunc(ctx, func() { to.CloseWithError(ctx.Err()) })
	go func() {
		err := work(ctx, to)
		if err == io.EOF { // which a pipe would pass on as success
			err = io.ErrUnexpectedEOF
		}
		to.CloseWithError(err)
		<-p.calls
	}()
	_, err := io.CopyBuffer(struct{ io.Writer }{output}, from, make([]byte, min(size+1, 32<<10)))
	return err
}

func (p *Place) failed(doing, name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("archive %s: %s %s: %w", p.address, doing, name, err)
}
