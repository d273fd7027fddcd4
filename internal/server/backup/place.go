package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"iter"
	"regexp"

	"filippo.io/age"

	"github.com/tollgate-clearing/tollgate/internal/server/archive"
)

// A Place is a folder or a bucket that holds the backups and logs of any number of clusters:
//
//	bases/CLUSTER/shard-N/CLOCK        a Base, in JSON. It is written last, and removed first
//	rows/CLUSTER/shard-N/DATE          a part of a base's live state
//	logs/CLUSTER/shard-N/HOUR/SPAN     a piece of the shard's log
//	history/shard-N/KEYS/SEGMENT       a segment, for every base that names its hash and has those keys
//	mirrors/CLUSTER/begun              in a mirror only
//	mirrors/CLUSTER/ended/note         once a cluster has taken over from it
//	replaced/CLUSTER/warrant           once a restore has replaced that cluster, whose servers then stop
//	revoked/AUTHORITY/ENTRY            the Register, whose names have no checksum
//
// Each name ends in the object's SHA-256 and a random word. So a listing is enough to check an object.
//
// Invariant (durability): no name is written twice, and a cluster removes only what has its own id.
// So neither a deposed leader nor a replaced cluster can harm what its successor wrote.
type Place struct{ *archive.Place }

// OpenPlace takes an address as archive.Open does.
func OpenPlace(address string) (Place, error) {
	p, err := archive.Open(address)
	return Place{p}, err
}

// An Object is one in a place.
type Object struct {
	Name  string `json:"name"`
	Bytes int64  `json:"bytes"`
}

var objectName = regexp.MustCompile(`^(.+)\.([0-9a-f]{64})\.[a-z2-7]{26}$`)

// put may leave further objects with the stem, from attempts that seemed to fail.
func (p Place) put(ctx context.Context, stem string, content []byte) (o Object, err error) {
	err = p.Repeat(ctx, func() (err error) {
		o, err = p.putOnce(ctx, stem, content)
		return err
	})
	return o, err
}

func (p Place) putOnce(ctx context.Context, stem string, content []byte) (Object, error) {
	o, err := p.Put(ctx, archive.FreshName(fmt.Sprintf("%s.%x", stem, sha256.Sum256(content))), bytes.NewReader(content), int64(len(content)))
	return Object{o.Name, o.Size}, err
}

// get returns an object as it is stored, once that has passed its checksum.
func (p Place) get(ctx context.Context, o Object) ([]byte, error) {
	var content bytes.Buffer
	err := p.repeatOn(ctx, o, func(stored archive.Object) error {
		content.Reset()
		return p.Fetch(ctx, stored, &content)
	})
	return content.Bytes(), err
}

// verify is get, and keeps nothing in memory.
func (p Place) verify(ctx context.Context, o Object) error {
	return p.repeatOn(ctx, o, func(stored archive.Object) error { return p.Verify(ctx, stored) })
}

func (p Place) repeatOn(ctx context.Context, o Object, attempt func(archive.Object) error) error {
	parts := objectName.FindStringSubmatch(o.Name)
	if parts == nil {
		return fmt.Errorf("%q is not the name of a backup's object", o.Name)
	}
	sum, _ := hex.DecodeString(parts[2]) // the pattern admits nothing else
	return p.Repeat(ctx, func() error {
		return attempt(archive.Object{Name: o.Name, Size: o.Bytes, SHA256: [sha256.Size]byte(sum)})
	})
}

// Remove deletes an object, if it is there.
func (p Place) Remove(ctx context.Context, name string) error {
	return p.Repeat(ctx, func() error { return p.Place.Remove(ctx, name) })
}

// stem returns an object's name without its checksum and its random word.
func (o Object) stem() string { return objectName.ReplaceAllString(o.Name, "$1") }

// objects yields, in order, those in a folder whose names come after one. It passes over anything that put did not finish.
func (p Place) objects(ctx context.Context, folder, after string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		for o, err := range p.Each(ctx, folder, after) {
			if (err != nil || objectName.MatchString(o.Name)) && !yield(Object{o.Name, o.Size}, err) {
				return
			}
		}
	}
}

// Read returns the content of some objects, one after another, and decrypts it if it is sealed.
// It is for a base's Rows, which are then as in a folder's file, or for one of its segments.
func (p Place) Read(ctx context.Context, objects []Object, sealed bool, keys []age.Identity) (io.Reader, error) {
	in := &joined{ctx: ctx, place: p, rest: objects}
	switch {
	case !sealed:
		return in, nil
	case len(keys) == 0:
		return nil, fmt.Errorf("the backup in %s is encrypted: name a file with its secret key in --key", p)
	}
	return age.Decrypt(in, keys...)
}

// joined reads objects in turn, and has one in memory at a time.
type joined struct {
	ctx     context.Context
	place   Place
	current bytes.Reader
	rest    []Object
}

func (j *joined) Read(b []byte) (int, error) {
	for j.current.Len() == 0 && len(j.rest) > 0 {
		content, err := j.place.get(j.ctx, j.rest[0])
		if err != nil {
			return 0, err
		}
		j.current.Reset(content)
		j.rest = j.rest[1:]
	}
	return j.current.Read(b)
}
