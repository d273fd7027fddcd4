package archive_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment/segmenttest"
	"github.com/tollgate-clearing/tollgate/internal/server/archive"
	"github.com/tollgate-clearing/tollgate/internal/server/archive/archivetest"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

var otherPlace = flag.String("place", "", "the address of a real store to run TestEveryPlace against, as well; objects are left in it")

func open(t *testing.T, address string) *archive.Place {
	t.Helper()
	place, err := archive.Open(address)
	if err != nil {
		t.Fatal(err)
	}
	return place
}

func startS3(t *testing.T) *archivetest.Server {
	t.Helper()
	server, err := archivetest.Start(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Close)
	return server
}

func random(size int) []byte {
	b := make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(b)
	return b
}

func tryPut(t *testing.T, place *archive.Place, name string, content []byte) (archive.Object, error) {
	return place.Put(t.Context(), name, bytes.NewReader(content), int64(len(content)))
}

func put(t *testing.T, place *archive.Place, content []byte) archive.Object {
	t.Helper()
	o, err := tryPut(t, place, archive.FreshName("shard-3/segment-7"), content)
	if err != nil {
		t.Fatal(err)
	}
	return o
}

func readAt(t *testing.T, place *archive.Place, o archive.Object, offset int64) error {
	_, err := place.ReaderAt(t.Context(), o).ReadAt(make([]byte, 10), offset)
	return err
}

// is fails unless err is the one wanted, and says nothing else about the object.
func is(t *testing.T, what string, err, want error) {
	t.Helper()
	wrong := !errors.Is(err, want) && (want != errAny || err == nil)
	for _, answer := range []error{archive.ErrExists, archive.ErrMissing, archive.ErrCorrupt, archive.ErrFull, io.EOF} {
		wrong = wrong || answer != want && errors.Is(err, answer)
	}
	if wrong {
		t.Errorf("%s: got %v, want %v", what, err, want)
	}
}

var errAny = errors.New("an error that says nothing about the object")

func TestEveryPlace(t *testing.T) {
	addresses := map[string]string{"folder": t.TempDir(), "folder by URL": "file://" + t.TempDir() + "?timeout=1m", "S3": startS3(t).Address}
	if *otherPlace != "" {
		addresses["other"] = *otherPlace
	}
	for kind, address := range addresses {
		place := open(t, address)
		t.Run(kind+" returns what was put", func(t *testing.T) {
			for _, size := range []int{0, 1, 3 << 20} {
				var got bytes.Buffer
				if err := place.Fetch(t.Context(), put(t, place, random(size)), &got); err != nil || !bytes.Equal(got.Bytes(), random(size)) {
					t.Errorf("put %d bytes, and got %d: %v", size, got.Len(), err)
				}
			}
			o := put(t, place, random(40))
			is(t, "ranges", iotest.TestReader(io.NewSectionReader(place.ReaderAt(t.Context(), o), 0, o.Size), random(40)), nil)
		})
		// A bucket is not asked to refuse a name that is taken, so this rests on fresh names.
		t.Run(kind+" lets no upload of a segment replace another", func(t *testing.T) {
			segments := &archive.Segments{Cluster: "contended", ByName: map[string]*archive.Place{kind: place}}
			copies := make([]shard.Copy, 8)
			var uploads sync.WaitGroup
			for i := range copies {
				uploads.Go(func() {
					var err error
					copies[i], err = segments.Put(t.Context(), kind, shard.Segment{Number: 1}, shard.Segment{}, bytes.NewReader(random(1000+i)), int64(1000+i))
					is(t, "uploading", err, nil)
				})
			}
			uploads.Wait()
			for i, c := range copies {
				var got bytes.Buffer
				if err := segments.Fetch(t.Context(), c, &got); err != nil || !bytes.Equal(got.Bytes(), random(1000+i)) {
					t.Errorf("upload %d is now %d bytes: %v", i, got.Len(), err)
				}
			}
		})
		t.Run(kind+" tells missing from corrupt", func(t *testing.T) {
			o := put(t, place, random(100))
			absent, other, longer := o, o, o
			absent.Name += "x"
			other.SHA256[0]++
			longer.Size += 100
			is(t, "verifying an absent object", place.Verify(t.Context(), absent), archive.ErrMissing)
			is(t, "reading an absent object", readAt(t, place, absent, 0), archive.ErrMissing)
			is(t, "verifying other bytes", place.Verify(t.Context(), other), archive.ErrCorrupt)
			is(t, "reading across where it was cut", readAt(t, place, longer, 95), archive.ErrCorrupt)
			is(t, "reading beyond where it was cut", readAt(t, place, longer, 150), archive.ErrCorrupt)
		})
		t.Run(kind+" refuses a name outside it, and a source that is too short", func(t *testing.T) {
			for _, name := range []string{"", ".", "../x", "/x", "a/../../x"} {
				_, err := tryPut(t, place, name, nil)
				is(t, name, err, errAny)
			}
			if _, err := place.Put(t.Context(), archive.FreshName("short"), strings.NewReader("abc"), 4); err == nil {
				t.Error("put 3 bytes as 4")
			}
		})
		t.Run(kind+" serves a segment", func(t *testing.T) {
			rows := segmenttest.Peak(2000)
			o := put(t, place, rows.Bytes())
			s, err := segment.Open(place.ReaderAt(t.Context(), o), o.Size)
			if err != nil {
				t.Fatal(err)
			}
			if row, _, err := s.Payment(rows.Payments[9].Key); !bytes.Equal(row, rows.Payments[9].Row) {
				t.Errorf("got %x, %v", row, err)
			}
			is(t, "verifying the segment", s.Verify(), nil)
		})
	}
}

func TestAStoreThatFailsAndRecovers(t *testing.T) {
	for name, c := range map[string]struct {
		faults            archivetest.Faults
		put, verify, part error
	}{
		"down":            {archivetest.Faults{Down: true}, errAny, errAny, errAny},
		"a little slow":   {archivetest.Faults{Delay: 20 * time.Millisecond}, nil, nil, nil},
		"full":            {archivetest.Faults{Full: true}, archive.ErrFull, nil, nil},
		"corrupting":      {archivetest.Faults{CorruptReads: true}, nil, archive.ErrCorrupt, nil},
		"no conditions":   {archivetest.Faults{NoConditions: true}, nil, nil, nil},
		"ignoring ranges": {archivetest.Faults{IgnoreRanges: true}, nil, nil, archive.ErrCorrupt},
	} {
		server := startS3(t)
		place := open(t, server.Address)
		o := put(t, place, random(1000))
		server.Set(c.faults)
		_, err := tryPut(t, place, "new", random(1000))
		is(t, name+": put", err, c.put)
		is(t, name+": verify", place.Verify(t.Context(), o), c.verify)
		is(t, name+": read a part", readAt(t, place, o, 5), c.part)
		server.Set(archivetest.Faults{})
		is(t, name+": afterwards", errors.Join(place.Verify(t.Context(), o), place.Verify(t.Context(), put(t, place, random(9)))), nil)
		server.Close()
		is(t, name+": stopped", place.Verify(t.Context(), o), errAny)
	}
}

func TestAStoreThatHangsIsGivenUpOn(t *testing.T) {
	server := startS3(t)
	o, hasty := put(t, open(t, server.Address), random(1000)), open(t, server.Address+"&timeout=50ms")
	for _, faults := range []archivetest.Faults{{StallReads: true}, {Delay: time.Hour}} {
		server.Set(faults)
		is(t, "verify", hasty.Verify(t.Context(), o), context.DeadlineExceeded)
		is(t, "read a part", readAt(t, hasty, o, 5), context.DeadlineExceeded)
	}
	_, err := tryPut(t, hasty, "new", random(1000))
	is(t, "put", err, context.DeadlineExceeded)
}

func TestOnlyReadingBackShowsADamagedUpload(t *testing.T) {
	server := startS3(t)
	place := open(t, server.Address)
	server.Set(archivetest.Faults{CorruptUploads: true})
	o := put(t, place, random(1000))
	server.Set(archivetest.Faults{})
	is(t, "verify", place.Verify(t.Context(), o), archive.ErrCorrupt)
}

func TestASegmentNeverAnswersFromCorruptBytes(t *testing.T) {
	server, rows := startS3(t), segmenttest.Peak(500)
	place := open(t, server.Address)
	o := put(t, place, rows.Bytes())
	s, err := segment.Open(place.ReaderAt(t.Context(), o), o.Size)
	if err != nil {
		t.Fatal(err)
	}
	server.Set(archivetest.Faults{CorruptReads: true})
	_, _, err = s.Payment(rows.Payments[9].Key)
	is(t, "corrupt", err, segment.ErrDamaged)
	server.Set(archivetest.Faults{Down: true})
	if _, _, err := s.Payment(rows.Payments[9].Key); err == nil || errors.Is(err, segment.ErrDamaged) {
		t.Errorf("down: %v", err)
	}
}

func TestAFolderThatIsNotThereIsAwayAndNotEmpty(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "unmounted")
	place := open(t, dir)
	_, err := tryPut(t, place, "a/b", nil)
	is(t, "put", err, errAny)
	is(t, "verify", place.Verify(t.Context(), archive.Object{Name: "a/b"}), errAny)
	if _, err := os.Stat(dir); err == nil {
		t.Error("the folder was made")
	}
}

func TestBadAddresses(t *testing.T) {
	for _, address := range []string{"", "ftp://host/x", "file://relative/x", "file:///x?region=a", "file:///x?timeout=soon", "s3://",
		"s3://bucket?endpoint=host:9000", "s3://bucket?endpiont=http://host", "s3://key:secret@bucket", "s3://key:secret@%"} {
		if _, err := archive.Open(address); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%q: %v", address, err)
		}
	}
}

func TestAFolderLetsOnlyOneUploadHaveAName(t *testing.T) {
	place := open(t, t.TempDir())
	name := archive.FreshName("contended")
	var uploads sync.WaitGroup
	var winner atomic.Pointer[archive.Object]
	for i := range 8 {
		uploads.Go(func() {
			o, err := tryPut(t, place, name, random(1000+i))
			if err != nil {
				is(t, "losing", err, archive.ErrExists)
			} else if winner.Swap(&o) != nil {
				t.Error("two uploads took one name")
			}
		})
	}
	uploads.Wait()
	is(t, "the winner", place.Verify(t.Context(), *winner.Load()), nil)
}
