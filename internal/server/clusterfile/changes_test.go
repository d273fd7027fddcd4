package clusterfile

import (
	"slices"
	"testing"
)

func TestOnlyDroppingAllRecipientsWaitsForARestart(t *testing.T) {
	made, err := New(Layout{Shards: 1, Replicas: 1, Port: DefaultPort, Hosts: []Host{{Name: "db1"}}})
	if err != nil {
		t.Fatal(err)
	}
	for _, change := range []struct{ was, now, want []string }{
		{nil, []string{"a"}, nil},
		{[]string{"a"}, []string{"b"}, nil},
		{[]string{"a"}, nil, []string{"backups.recipients"}},
	} {
		started, now := *made, *made
		started.Backups.Recipients = change.was
		now.Backups.Recipients = change.now
		waiting, err := now.ChangesSince(&started, 1)
		announced := now.NeedRestart(now.SettingsUnlike(&started))
		if err != nil || !slices.Equal(waiting, change.want) || !slices.Equal(announced, change.want) {
			t.Errorf("from %v to %v, a server waits with %v, and publish names %v: %v", change.was, change.now, waiting, announced, err)
		}
	}
}
