package provision

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/server/backup"
)

func TestTheFilesOfAnEarlierReleaseBecomeOneRecord(t *testing.T) {
	f := newTiny(t)
	for name, text := range map[string]string{
		"ASKED": `"--from=none\n"`, "FOLLOWS": `{"cluster":"c","restored":2}`, "REGISTERED": "", "ADMITTED": "", "SERVED": "",
		"FENCE": `[{"place":"/p","cluster":"c","warrant":"AQ=="}]`, "PLACES": `[{"place":"/p","cluster":"c"}]`,
	} {
		do(t, os.WriteFile(filepath.Join(f.Dir, name), []byte(text), 0o600))
	}
	want := record{Asked: "--from=none\n", Follows: Life{"c", 2}, Places: []string{"/p"},
		Marks: []backup.Mark{{Place: "/p", Cluster: "c", Warrant: []byte{1}}}, Revocations: admitted, Served: true}
	if got := must(f.record()); !reflect.DeepEqual(got, want) {
		t.Errorf("the files give %+v", got)
	}
	do(t, f.changeRecord(func(r *record) { r.Marks = nil }))
	want.Marks = nil
	if got := must(must(Open(f.Dir)).record()); !reflect.DeepEqual(got, want) {
		t.Errorf("after a change, the record is %+v", got)
	}

	do(t, os.WriteFile(filepath.Join(f.Dir, recordFile), []byte("{"), 0o600))
	if _, err := Open(f.Dir); err == nil {
		t.Error("a folder with a damaged record was opened")
	}
}
