package client

import (
	"errors"
	"testing"
)

func TestAChangeToEveryShardEndsOnlyAfterAReadOfThemAll(t *testing.T) {
	var named []uint32
	err := replaceEverywhere(func() (uint32, bool, error) { return uint32(len(named)), len(named) > 1, nil }, func(replaces uint32) error {
		named = append(named, replaces)
		return nil
	})
	if err != nil || len(named) != 3 || named[2] != 2 {
		t.Errorf("got %v after naming versions %v, want a third attempt to succeed", err, named)
	}
}

func TestAChangeThatMayHaveHadEffectUndoesNoLaterOne(t *testing.T) {
	refused, inDoubt := &Error{Code: VersionConflict}, &Error{Code: VersionConflict, Unknown: true}
	for name, test := range map[string]struct {
		reads       []uint32
		missedShard bool // in the first read
		answers     []error
		succeeds    bool
	}{
		"another came first":       {[]uint32{4, 9}, false, []error{refused, nil}, true},
		"a tie":                    {[]uint32{4, 5}, false, []error{inDoubt, nil}, true},
		"replaced before a resend": {[]uint32{4, 6}, false, []error{inDoubt}, false},
		"replaced after a tie":     {[]uint32{4, 5, 6}, false, []error{inDoubt, inDoubt}, false},
		"replaced before the read": {[]uint32{4, 6}, true, []error{nil}, false},
		"replaced after the read":  {[]uint32{4, 5, 6}, true, []error{nil, refused}, false},
	} {
		var reads, changes int
		err := replaceEverywhere(func() (uint32, bool, error) {
			reads++
			return test.reads[reads-1], reads > 1 || !test.missedShard, nil
		}, func(uint32) error {
			changes++
			return append(test.answers, nil)[changes-1]
		})
		if changes != len(test.answers) || (err == nil) != test.succeeds || err != nil && !errors.Is(err, ErrUnknown) {
			t.Errorf("%s: got %v after %d attempts", name, err, changes)
		}
	}
}

func TestAChangeThatWonOnSomeShardIsNeverReportedAsRefused(t *testing.T) {
	answers := []error{&Error{Code: VersionConflict, Unknown: true}, &Error{Code: Revoked}}
	err := replaceEverywhere(func() (uint32, bool, error) { return 0, true, nil }, func(uint32) error {
		answer := answers[0]
		answers = answers[1:]
		return answer
	})
	if !errors.Is(err, Revoked) || !errors.Is(err, ErrUnknown) {
		t.Errorf("got %v, want revoked, with an unknown fate", err)
	}
}
