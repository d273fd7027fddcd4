package clusterfile

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

const twoShards = `
id: c1
limits: {shard: {max_lease: 30s}}
servers:
  - {id: 1, shard: 0, door: "a:1", peer: "a:2", monitor: "a:3", data: one}
  - {id: 2, shard: 1, door: "a:4", peer: "a:5", monitor: "a:6", data: /two}
`

func TestLoadFillsInDefaultsAndResolvesFolders(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, FileName)
	if err := os.WriteFile(path, []byte(twoShards), 0o644); err != nil {
		t.Fatal(err)
	}
	c, err := Load(path)
	if err != nil {
		t.Fatal(err)
	}
	want := domain.DefaultLimits()
	want.Shard.MaxLease = 30 * time.Second
	if c.Limits != want || c.Server(1).Data != filepath.Join(dir, "one") || c.Server(2).Data != "/two" {
		t.Errorf("got %+v", c)
	}
	if err := c.Save(path); err != nil {
		t.Fatal(err)
	}
	if again, err := Load(path); err != nil || !reflect.DeepEqual(again, c) {
		t.Errorf("after saving: %+v, %v", again, err)
	}
}

func TestBrokenFilesSayWhatToDo(t *testing.T) {
	for _, test := range [][3]string{
		{twoShards, "", "restore the one"},
		{"max_lease", "max_leese", "field max_leese not found"},
		{"max_lease: 30s", "max_vote_timeout: 9s", "max_vote_timeout is 9s: give at least 10s"},
		{"30s", "0s", "limits.shard.max_lease is 0s: make it positive"},
		{"id: 2", "id: 3", "in order"},
		{"shard: 1", "shard: 0", "shard 0 has 2 servers"},
		{"shard: 1", "shard: 2", "shard 1 has 0 servers"},
		{"a:5", "a:1", "server 1's door address and server 2's peer address are both a:1"},
		{"a:5", "a", "write a host:port"},
		{"a:5", "0.0.0.0:5", "write a host:port"},
		{", data: one", "", "no data folder"},
		{"data: one", "data: /two/", "give each its own"},
		{"data: one", "data: one, sync_marker: one/w", "sync marker is in its data folder"},
	} {
		_, err := parse([]byte(strings.Replace(twoShards, test[0], test[1], 1)))
		if err == nil || !strings.Contains(err.Error(), test[2]) {
			t.Errorf("with %q for %q: got %v, want %q", test[1], test[0], err, test[2])
		}
	}
}

func TestLayoutSpreadsShardsOverSites(t *testing.T) {
	for _, hostsPerSite := range []int{1, 4, 16} {
		layout := Layout{Shards: 16, Replicas: 3, Port: DefaultPort}
		for i := range 3 * hostsPerSite {
			layout.Hosts = append(layout.Hosts, Host{Name: fmt.Sprint("h", i), Site: fmt.Sprint("s", i/hostsPerSite)})
		}
		c, err := New(layout)
		if err != nil {
			t.Fatal(err)
		}
		places, running := map[string]bool{}, map[string]int{}
		for _, s := range c.Servers {
			places[fmt.Sprint(c.ReplicasOn(s.ID)[0].Shard, " ", s.Site)] = true
			running[host(s.Door)]++
		}
		if len(places) != 48 {
			t.Errorf("%d hosts a site: some shard has two replicas on one site", hostsPerSite)
		}
		for name, n := range running {
			if n != 16/hostsPerSite {
				t.Errorf("%d hosts a site: %s runs %d servers", hostsPerSite, name, n)
			}
		}
	}
}

func TestStandbysAreInOtherSitesIfThereAreAny(t *testing.T) {
	for want, hosts := range map[string][]Host{
		"[2 3]": {{Name: "a"}},
		"[2]":   {{"a", "east"}, {"b", "west"}, {"c", "east"}},
	} {
		c, err := New(Layout{Shards: 1, Replicas: 3, Hosts: hosts, Port: DefaultPort})
		if got := fmt.Sprint(c.Standbys(1)); err != nil || got != want {
			t.Errorf("on %v server 1's standbys are at %s, want %s: %v", hosts, got, want, err)
		}
	}
}

func TestOnlyTheMovedServerNeedsARestart(t *testing.T) {
	started, err := New(Layout{Shards: 2, Replicas: 1, Port: DefaultPort, Hosts: []Host{{Name: "db1"}, {Name: "db2"}}})
	if err != nil {
		t.Fatal(err)
	}
	now := *started
	now.Servers = []Server{started.Servers[0], started.Servers[1]}
	now.Servers[1].SetAddresses("db9", DefaultPort)
	for self, want := range map[domain.MachineID]string{1: "[]", 2: "[its own door its own peer its own monitor]"} {
		if waiting, err := now.ChangesSince(started, self); err != nil || fmt.Sprint(waiting) != want {
			t.Errorf("server %d waits with %q, and error %v", self, waiting, err)
		}
	}
	now.Replicas = []Replica{started.Replicas[0], started.Replicas[1]}
	now.Replicas[0].Shard, now.Replicas[1].Shard = now.Replicas[1].Shard, now.Replicas[0].Shard
	if _, err := now.ChangesSince(started, 1); err == nil {
		t.Error("two servers may swap their shards")
	}
}
