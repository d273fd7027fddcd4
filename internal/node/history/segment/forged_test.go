package segment

import (
	"bytes"
	"errors"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/packed"
)

// Whoever changes a segment on purpose can mend its checksums. The Hash that the shard has kept is what gives it away.
func TestVerifyFindsWhatChecksumsCannot(t *testing.T) {
	for _, at := range []version.Number{version.First, version.Fourth} {
		t.Run(at.String(), func(t *testing.T) { verifyForgeries(t, at) })
	}
}

func verifyForgeries(t *testing.T, at version.Number) {
	postings := func(yield func(Posting, error) bool) {
		yield(Posting{Owner: 1, Number: 1, Act: 1, Account: 7, Amount: 5}, nil)
	}
	payments := func(yield func(Payment, error) bool) { yield(Payment{[]byte("key"), []byte("row")}, nil) }
	verify := func(part byte, forge func(set setFunc, key, value []byte) error) error {
		var file bytes.Buffer
		table := newTableWriter(&file)
		summary, err := build(func(key, value []byte) error {
			if key[0] == part {
				return forge(table.Set, key, value)
			}
			return table.Set(key, value)
		}, at, packed.Pages(postings), payments)
		if err := errors.Join(err, table.Close(), table.writeTrailer(&summary)); err != nil {
			t.Fatal(err)
		}
		s, err := Open(bytes.NewReader(file.Bytes()), int64(file.Len()))
		if err != nil {
			t.Fatal(err)
		}
		return s.Verify()
	}
	for how, forge := range map[string]func(set setFunc, key, value []byte) error{
		"left out": func(setFunc, []byte, []byte) error { return nil },
		"changed": func(set setFunc, key, value []byte) error {
			value = bytes.Clone(value)
			value[len(value)-1] ^= 2
			return set(key, value)
		},
		"added to": func(set setFunc, key, value []byte) error {
			return errors.Join(set(key, value), set(append(bytes.Clone(key), 1), value))
		},
	} {
		for _, part := range []byte{postingPages, paymentRows, byMember, byAccount} {
			if err := verify(part, forge); !errors.Is(err, ErrDamaged) {
				t.Errorf("part %c was %s: %v", part, how, err)
			}
		}
	}
	if err := verify(0, nil); err != nil {
		t.Errorf("with nothing forged: %v", err)
	}
}
