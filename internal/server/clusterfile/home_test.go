package clusterfile

import (
	"fmt"
	"strings"
	"testing"
)

func TestWhereLeadersGather(t *testing.T) {
	const sixInSites = "h1=a h2=b h3=c h4=a h5=b h6=c"
	for _, c := range []struct {
		hosts       string
		machines    int
		leaderSites string
		want        string
	}{
		{sixInSites, 6, "", "{[1 4 2 5 3 6] 0s}"},
		{sixInSites, 6, "c", "{[3 6 1 4 2 5] 0s}"},
		{sixInSites, 0, "", "{[1 4 2 5 3 6] 3ms}"},
		{sixInSites, 0, "c b", "{[3 6 2 5 1 4] 0s}"},
		{"h1 h2 h3", 3, "", "{[1 2 3] 0s}"},
		{"h1 h2 h3", 3, "h2", "{[2 1 3] 0s}"},
		{"h1 h2 h3 h4 h5 h6", 0, "", "{[] 0s}"},
		{"h1=a h2=b h3=c", 0, "", "{[] 0s}"},
		{"localhost", 0, "", "{[] 0s}"},
		{sixInSites, 6, "d", `leader_sites names "d", where no server`},
		{sixInSites, 6, "a a", `leader_sites names "a" twice`},
	} {
		config, err := New(Layout{Shards: 2, Replicas: 3, Machines: c.machines, Hosts: ParseHosts(strings.Fields(c.hosts)), Port: DefaultPort})
		if err != nil {
			t.Fatal(err)
		}
		config.LeaderSites = strings.Fields(c.leaderSites)
		got := fmt.Sprint(config.Layout().Home)
		if err := config.Check(); err != nil {
			got = err.Error()
		}
		if !strings.HasPrefix(got, c.want) {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}
