package frame

import (
	"bytes"
	"io"
	"os"
	"slices"
	"testing"
	"testing/iotest"
)

// FuzzReader checks that the frames read are the bytes given, and that only a clean end is EOF.
func FuzzReader(f *testing.F) {
	f.Add(Append(Append(Append(nil, Batch, nil), Problem, bytes.Repeat([]byte("abc"), 900)), Batch, []byte("d")))
	f.Add([]byte{0, 0, 0, 9})
	f.Add([]byte{0, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, data []byte) {
		r, again := Reader{From: iotest.OneByteReader(bytes.NewReader(data)), Limit: 4096}, []byte{}
		kind, message, err := r.Next()
		for ; err == nil; kind, message, err = r.Next() {
			again = Append(again, kind, message)
		}
		if !bytes.HasPrefix(data, again) || (err == io.EOF) != (len(again) == len(data)) {
			t.Errorf("read %x and then %v", again, err)
		}
	})
}

func TestAHeaderAloneReservesLittle(t *testing.T) {
	source := &watched{Reader: bytes.NewReader([]byte{0, 0xff, 0xff, 0xff, 1})}
	if _, _, err := (&Reader{From: source, Limit: MaxSize}).Next(); err != io.ErrUnexpectedEOF || source.largest > maxPooled {
		t.Errorf("it offered a buffer of %d bytes, and said %v", source.largest, err)
	}
}

type watched struct {
	io.Reader
	largest int
}

func (w *watched) Read(b []byte) (int, error) {
	w.largest = max(w.largest, cap(b))
	return w.Reader.Read(b)
}

// halting gives one byte at a time, with a timeout before each.
type halting struct {
	from   io.Reader
	halted bool
}

func (h *halting) Read(b []byte) (int, error) {
	h.halted = !h.halted
	if h.halted {
		return 0, os.ErrDeadlineExceeded
	}
	return h.from.Read(b[:1])
}

func TestAFrameGoesOnAfterATimeout(t *testing.T) {
	r := Reader{From: &halting{from: bytes.NewReader(Append(Append(Append(nil, Batch, []byte("one")), Batch, nil), Batch, []byte("three")))}, Limit: 9}
	var got []string
	for {
		if _, message, err := r.Next(); err == nil {
			got = append(got, string(message))
		} else if err == io.EOF {
			break
		} else if err != os.ErrDeadlineExceeded {
			t.Fatal(err)
		}
	}
	if !slices.Equal(got, []string{"one", "", "three"}) {
		t.Errorf("read %q", got)
	}
}
