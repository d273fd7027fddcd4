package salvage

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/replay"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

type partInMemory struct {
	backup.Part
	rows.Memory
}

func (p partInMemory) Rows(visit func(key, value []byte)) error {
	p.Scan(rows.Open.Key(), visit)
	return nil
}

func TestOnlyWhatTheLastClusterToKnowHadGivenUpIsListedAsLost(t *testing.T) {
	const (
		neverRepeated domain.IDTime = iota + 1
		repeatedInTheOlder
		repeatedInTheNewer
		openInTheNewer
		aboveTheFloor
	)
	id := func(n domain.IDTime) domain.PaymentID {
		return domain.PaymentID{Time: n, Maker: domain.Terminal(1, 1), Anchor: 7}
	}
	must(0, replay.InScratch(filepath.Join(t.TempDir(), "scratch"), func(scratch replay.Scratch) error {
		l := must(openLater(scratch, nil))
		for cluster, commits := range [][]domain.IDTime{{neverRepeated, repeatedInTheOlder, repeatedInTheNewer, openInTheNewer, aboveTheFloor}, {repeatedInTheNewer}, {repeatedInTheOlder}} {
			l.passingOver = uint64(cluster)
			for _, n := range commits {
				l.addUnlogged(n, traceLine(0, 0, id(n)))
			}
		}
		end, hold := rows.Memory{}, &commit.Payment{Record: commit.Record{ID: id(openInTheNewer)}}
		dirty := rows.NewDirtySet(end)
		dirty.Version = version.This.Newest
		dirty.Write(end, hold.AppendKey(nil), hold)
		l.passingOver = 1
		must(0, l.noteOpen(partInMemory{Memory: end}))
		l.passingOver = 0

		l.addGivenUp([]passing{{before: aboveTheFloor}, {}})
		var lost []string
		l.scan(lines.Key(), subjects.Key(), func(_, value []byte) {
			var what line
			must(0, json.Unmarshal(value, &what))
			if !what.stands() {
				lost = append(lost, what.ID)
			}
		})
		if want := []string{id(neverRepeated).String(), id(repeatedInTheOlder).String()}; !slices.Equal(lost, want) {
			t.Errorf("it lists %v as lost, and should %v", lost, want)
		}
		return l.Close()
	}))
}
