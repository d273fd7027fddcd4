package clusterfile

import (
	"strings"
	"testing"
)

func TestAnArchiveMustOutliveOnePlace(t *testing.T) {
	for _, c := range []struct {
		places  []Place
		problem string
	}{
		{nil, ""},
		{[]Place{{"a", "/a", true}}, ""},
		{[]Place{{"a", "/a", false}, {"b", "s3://b", false}}, ""},
		{[]Place{{"a", "/a", false}}, "add a second place"},
		{[]Place{{"a", "/a", false}, {"b", "file:///a/?timeout=1s", false}}, "give each its own"},
		{[]Place{{"a", "s3://b?endpoint=http://x", false}, {"b", "s3://b?endpoint=http://y", false}}, ""},
		{[]Place{{"a", "/a", false}, {"a", "/b", false}}, "give each its own"},
		{[]Place{{"", "/a", true}}, "a name"},
	} {
		err := (&Config{Archive: Archive{Places: c.places}}).checkArchive()
		if (err == nil) != (c.problem == "") || err != nil && !strings.Contains(err.Error(), c.problem) {
			t.Errorf("%+v: %v", c.places, err)
		}
	}
}

func TestOnlyAClusterOnLoopbackGetsAnArchiveByDefault(t *testing.T) {
	for host, want := range map[string]bool{"127.0.0.1": true, "localhost": true, "db1": false} {
		c, err := New(Layout{Shards: 1, Replicas: 1, Hosts: []Host{{Name: host}}, Port: DefaultPort})
		if err != nil || c.HasLocalArchive() != want {
			t.Errorf("%s: %+v, %v", host, c, err)
		}
	}
}
