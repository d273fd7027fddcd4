package client

import (
	"errors"
	"testing"
)

func TestAChangeToEveryShardEndsOnlyAfterAReadOfThemAll(t *testing.T) {
	var named []uint32
	err := replaceEverywhere(func() (uint32, bool, error) { return uint32(len(named)), len(named) > 0, nil }, func(replaces uint32) error {
		named = append(named, replaces)
		if len(named) == 2 {
			return &Error{Code: VersionConflict, Unknown: true}
		}
		return nil
	})
	if err != nil || len(named) != 3 || named[2] != 2 {
		t.Errorf("got %v after naming versions %v, want a third attempt to succeed", err, named)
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
