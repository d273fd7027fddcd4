package backup

import (
	"encoding/json"
	"errors"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"

	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// damage leaves an object its name and its size.
func (r *rig) damage(o Object) {
	file := filepath.Join(r.Folder(), o.Name)
	r.check(errors.Join(os.Remove(file), os.WriteFile(file, make([]byte, o.Bytes), 0o600)))
}

// threeBases returns shard 0's. At minute 180 the first is no longer needed.
func (r *rig) threeBases() (bases []*Base) {
	for _, n := range []int{1, 60, 120} {
		bases = append(bases, r.base(0, n))
		r.base(1, n)
	}
	r.ship(0, 1, 30, 60, 120, 180)
	r.ship(1, 1, 30, 60, 120, 180)
	return bases
}

func TestACheckNamesADamagedBaseUntilThatExpires(t *testing.T) {
	r := newRig(t, t.TempDir())
	r.set(1)
	last := r.set(2)[1]
	r.damage(last.Object)
	if _, err := r.Check(t.Context()); err == nil || !strings.Contains(err.Error(), last.Object.Name) {
		t.Errorf("the check ends with %v", err)
	}
	r.both(60, 180)
	r.expire(180)
	_, err := r.Check(t.Context())
	r.check(err)
}

func TestNoBaseExpiresForOneThatCannotBeRestored(t *testing.T) {
	t.Run("its rows are damaged", func(t *testing.T) {
		r := newRig(t, t.TempDir())
		r.damage(r.threeBases()[1].Rows[0])
		r.expire(180)
		r.expectObjects(3, 3, 4)
		r.expire(240)
		r.expectObjects(1, 1, 2)
	})
	t.Run("a segment is damaged", func(t *testing.T) {
		r := newRig(t, t.TempDir())
		segment, err := r.put(t.Context(), "history/shard-0/plain/1", []byte("postings"))
		r.check(err)
		r.damage(segment)
		for _, b := range r.threeBases()[1:] {
			b.History = []Object{segment}
			r.check(errors.Join(r.Remove(t.Context(), b.Object.Name), r.publish(t.Context(), b)))
			_, err := r.Part(t.Context(), b, nil).Segment(&shard.Segment{Number: 1})
			if _, blamed := errors.AsType[DamagedBase](err); !blamed {
				t.Errorf("reading the segment ends with %v", err)
			}
		}
		if err := r.keepers[0].Expire(t.Context(), r.standing(180, version.Second)); err == nil || !strings.Contains(err.Error(), segment.Name) {
			t.Errorf("the expiry ends with %v", err)
		}
		r.expectObjects(3, 3, 4)
	})
	t.Run("a segment is damaged that was encrypted again", func(t *testing.T) {
		r := newRig(t, t.TempDir())
		bases := r.threeBases()
		for _, b := range bases {
			segment, err := r.put(t.Context(), "history/shard-0/other-keys/1", []byte("postings"))
			b.History = []Object{segment}
			r.check(errors.Join(err, r.Remove(t.Context(), b.Object.Name), r.publish(t.Context(), b)))
		}
		r.damage(bases[1].History[0])
		r.expire(180)
		r.expectObjects(3, 3, 4)
	})
	t.Run("it was taken by hand, with another key", func(t *testing.T) {
		r := newRig(t, t.TempDir())
		r.both(1, 30, 60, 180)
		r.set(60, "another key")
		r.expire(180)
		r.expectObjects(2, 2, 3)
	})
}

func TestAnOperatorsCopiesOfObjectsAreNeitherUsedNorRemoved(t *testing.T) {
	r := newRig(t, t.TempDir())
	first := r.threeBases()[0]
	run, err := r.RunOf(t.Context(), first)
	r.check(err)
	var copies []string
	for _, o := range []Object{first.Object, first.Rows[0], run.Logs[0].Object} {
		aside := filepath.Join(r.Folder(), path.Dir(o.Name), ".kept", path.Base(o.Name))
		r.check(errors.Join(os.Mkdir(filepath.Dir(aside), 0o700), os.Link(filepath.Join(r.Folder(), o.Name), aside)))
		copies = append(copies, aside)
	}
	r.expire(180)
	r.expectPlan(minute(20), "none")
	for _, aside := range copies {
		_, err := os.Stat(aside)
		r.check(err)
	}
}

func TestKeysThatCannotBeUsedTogetherAreAMistake(t *testing.T) {
	classic, _ := age.GenerateX25519Identity()
	postQuantum, _ := age.GenerateHybridIdentity()
	keys := []string{postQuantum.Recipient().String(), classic.Recipient().String()}
	if err := CheckSettings(clusterfile.Backups{Address: "/place", Recipients: keys[:1]}); err != nil {
		t.Error(err)
	}
	if CheckSettings(clusterfile.Backups{Address: "/place", Recipients: keys}) == nil {
		t.Error("the two were accepted")
	}
}

func TestAManifestIsNeverCalledDamagedForItsVersion(t *testing.T) {
	dir := t.TempDir()
	write := func(v version.Number) string {
		m := &Manifest{Layout: Layout, Version: v, OldestVersion: v, EndHashes: []string{"0123"}}
		if err := m.write(dir); err != nil {
			t.Fatal(err)
		}
		text, _ := os.ReadFile(filepath.Join(dir, manifestFile))
		return string(text)
	}
	var asFirstReads Manifest
	text := write(version.First)
	err := json.Unmarshal([]byte(strings.ReplaceAll(text, "end_hashes", "unknown")), &asFirstReads)
	if err != nil || asFirstReads.ID != asFirstReads.checksum() {
		t.Errorf("the first release would compute another id for %s: %v", text, err)
	}
	later := strings.Replace(write(version.This.Newest+1), "end_hashes", "a_new_field", 1)
	if err := os.WriteFile(filepath.Join(dir, manifestFile), []byte(later), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := ReadManifest(dir); err == nil || strings.Contains(err.Error(), "is damaged") {
		t.Errorf("a later release's backup gives %v", err)
	}
}

func TestARestoredClusterDoesNotAdoptADamagedSegment(t *testing.T) {
	r := newRig(t, t.TempDir())
	take := func(relied uint64) *Base {
		b := &Base{relied: relied}
		r.check(r.fillHistory(t.Context(), b, nil, shard.Lineage{}, []shard.Segment{{Number: 1}}, func(*shard.Segment) ([]byte, error) { return []byte("postings"), nil }))
		return b
	}
	r.damage(take(0).History[0])
	r.check(r.CheckHistory(t.Context(), take(0), 0))
	r.check(r.CheckHistory(t.Context(), take(1), 0))
}

func TestABaseAfterAHoleCountsOnlyOnceEveryShardReachesIt(t *testing.T) {
	r := newRig(t, t.TempDir())
	r.both(1, 10)
	r.ship(1, 10, 20)
	r.base(0, 30)
	r.ship(0, 30, 40)
	now := r.standing(40, version.Second)
	now.Restorable = r.at(10).Clock
	for _, want := range []bool{true, false} {
		if found, err := r.keepers[0].Survey(t.Context(), now); err != nil || found.Alone != want {
			t.Errorf("the survey finds %+v: %v", found, err)
		}
		r.ship(1, 20, 40)
	}
}

func TestANameThatCannotBeReadStillShowsThatAFolderIsShared(t *testing.T) {
	r, name := newRig(t, t.TempDir()), KeeperEntry("c", 2)
	register, err := OpenRegister(r.Folder(), "authority")
	folder := filepath.Join(r.Folder(), register.folder)
	r.check(errors.Join(err, os.MkdirAll(folder, 0o700), os.Symlink(string(name)+".loop", filepath.Join(folder, string(name)+".loop"))))
	m := &Mount{Register: register}
	for range 2 {
		if lacks, err := m.Lacks(t.Context(), name); lacks || err != nil {
			t.Errorf("it lacks the name (%v): %v", lacks, err)
		}
	}
}
