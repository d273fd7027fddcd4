package codec

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"github.com/tollgate-clearing/tollgate/internal/base/randtest"
)

func init() { randtest.SeedRapid() }

// A sample has a field of every kind.
type sample struct {
	Unsigned uint64
	Signed   int64
	Flag     bool
	Key      [4]byte
	Text     string
	Numbers  []uint16
	Inner    *point
	Points   []point
}

type point struct{ X int }

func (p *point) Fields(c *Coder) { Int(c, &p.X) }

func (s *sample) Fields(c *Coder) {
	Uint(c, &s.Unsigned)
	Int(c, &s.Signed)
	c.Bool(&s.Flag)
	c.Fixed(s.Key[:])
	c.String(&s.Text)
	Uints(c, &s.Numbers)
	Optional(c, &s.Inner)
	Slice(c, &s.Points)
}

// samples have no empty slices, which are read back as nil.
var samples = rapid.Map(rapid.Make[sample](), func(s sample) sample {
	s.Numbers = append([]uint16(nil), s.Numbers...)
	s.Points = append([]point(nil), s.Points...)
	return s
})

func TestReadingUndoesWriting(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		written, read := samples.Draw(t, "written"), samples.Draw(t, "overwritten")
		if err := Decode(Append(nil, &written), &read); err != nil || !reflect.DeepEqual(read, written) {
			t.Fatalf("read %+v, error %v", read, err)
		}
	})
}

func TestTooFewOrTooManyBytesAreMalformed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		b := Append(nil, new(samples.Draw(t, "written")))
		for _, wrong := range [][]byte{b[:rapid.IntRange(0, len(b)-1).Draw(t, "cut")], append(b, 0)} {
			if err := Decode(wrong, new(sample)); !errors.Is(err, ErrMalformed) {
				t.Fatalf("%x of %x: error %v", wrong, b, err)
			}
		}
	})
}

func TestAnyBytesAreMalformedOrAValue(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		b := Append(nil, new(samples.Draw(t, "written")))
		copy(b[rapid.IntRange(0, len(b)).Draw(t, "at"):], rapid.SliceOf(rapid.Byte()).Draw(t, "noise"))
		var read, again sample
		if Decode(b, &read) == nil && (Decode(Append(nil, &read), &again) != nil || !reflect.DeepEqual(read, again)) {
			t.Fatalf("%x was read as %+v, and that as %+v", b, read, again)
		}
	})
}

func TestAFalseLengthAllocatesNothing(t *testing.T) {
	c := Writer(nil)
	Uint(c, new(uint64(math.MaxInt64)))
	var points []point
	c = Reader(c.Buffer())
	Slice(c, &points)
	if c.Err() == nil || points != nil {
		t.Fatalf("read %d points, error %v", len(points), c.Err())
	}
}

func TestUnionKeepsTheType(t *testing.T) {
	both, one := NewUnion[Value](&sample{}, &point{}), NewUnion[Value](&sample{})
	var written, read Value = &point{-3}, nil
	c := Writer(nil)
	both.Fields(c, &written)
	both.Fields(Reader(c.Buffer()), &read)
	if !reflect.DeepEqual(read, written) {
		t.Errorf("read %#v", read)
	}
	c = Reader(c.Buffer())
	one.Fields(c, &read)
	if c.Err() == nil {
		t.Error("a tag beyond the union was read")
	}
}

func TestAnArenaChangesNothingThatIsRead(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		union, arena := NewUnion[Value](&sample{}), NewArena(SlabOf[point](8), SlabOf[sample](2))
		for range 3 {
			written, c := rapid.SliceOf(samples).Draw(t, "written"), Writer(nil)
			for i := range written {
				union.Fields(c, new(Value(&written[i])))
			}
			arena.Reset()
			c = Reader(c.Buffer())
			c.Arena = arena
			read := make([]Value, len(written))
			for i := range read {
				union.Fields(c, &read[i])
			}
			for i := range read {
				if !reflect.DeepEqual(read[i], &written[i]) {
					t.Fatalf("read %+v, want %+v", read[i], written[i])
				}
			}
		}
	})
}

func TestNumbersAreVarintsHoweverMuchRoomThereIs(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for shift := range 64 {
			v, room := rapid.Uint64().Draw(t, "bits")>>shift|1<<63>>shift, rapid.IntRange(0, 12).Draw(t, "room")
			c, want := Writer(make([]byte, 0, room)), binary.AppendUvarint(nil, v)
			Uint(c, &v)
			if !bytes.Equal(c.Buffer(), want) {
				t.Fatalf("%d is written as %x, want %x", v, c.Buffer(), want)
			}
			data := append(want[:rapid.IntRange(len(want)-1, len(want)).Draw(t, "kept")], rapid.SliceOfN(rapid.Byte(), room, room).Draw(t, "rest")...)
			var got uint64
			c = Reader(data)
			Uint(c, &got)
			if v, n := binary.Uvarint(data); got != v || (n > 0) != (c.Err() == nil) || n > 0 && c.left() != len(data)-n {
				t.Fatalf("%x is read as %d, leaving %d bytes (%v)", data, got, c.left(), c.Err())
			}
		}
	})
}
