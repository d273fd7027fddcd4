package rearrange

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// wholeSurvey has shard 0 on servers 1 to 3, and shard 1 on servers 4 to 6. Each witnesses the other's.
func wholeSurvey(t *testing.T) survey {
	config, err := clusterfile.New(clusterfile.Layout{Shards: 2, Replicas: 3, Port: clusterfile.DefaultPort, Hosts: []clusterfile.Host{{Name: "127.0.0.1"}}})
	if err != nil {
		t.Fatal(err)
	}
	v := survey{config: config, answers: make([]answer, 7)}
	for _, r := range config.Replicas {
		shard := uint32(r.Shard)
		v.answers[r.Machine].ServerState = client.ServerState{Shard: shard, Role: "follower", Leader: 1 + 3*shard, Witnessed: []uint32{1 - shard},
			Replicas: []client.ReplicaState{{Shard: shard}},
			Metrics:  map[string]int64{"layout_edition": config.Edition()}}
	}
	if err := v.settled(nil); err != nil {
		t.Fatal(err)
	}
	return v
}

func TestARoundIsNotOverWhileAWitnessIsBlankThoughNoLeaderMissesIt(t *testing.T) {
	v := wholeSurvey(t)
	v.answers[4].Witnessed = nil
	if err := v.settled(nil); err == nil || !strings.Contains(err.Error(), "a witness of shard 0") {
		t.Fatalf("it says %v", err)
	}
}

func TestARefusalNamesFirstTheServerThatIsDown(t *testing.T) {
	v := wholeSurvey(t)
	v.answers[1].Role = "catching up"
	v.answers[2] = answer{err: errors.New("no answer")}
	if _, err := v.leaderWithout(0, 3); err == nil || !strings.Contains(err.Error(), "meanwhile: server 2: no answer\nserver 1: ") {
		t.Fatalf("it says %v", err)
	}
}

func TestNoShardIsListedDuringAnUpgradeOrARestore(t *testing.T) {
	for says, change := range map[string]func(*answer){
		"<nil>":              func(*answer) {},
		"still at version 3": func(a *answer) { a.Versions.Newest = 4 },
		"being restored":     func(a *answer) { a.Metrics["restore_stage"] = 1 },
	} {
		v := wholeSurvey(t)
		for i := range v.answers {
			v.answers[i].Versions = client.Versions{Newest: 3, Current: 3}
		}
		change(&v.answers[5])
		if err := errors.Join(v.upgraded(), v.recovered()); !strings.Contains(fmt.Sprint(err), says) {
			t.Errorf("it says %v, and should say %q", err, says)
		}
	}
}
