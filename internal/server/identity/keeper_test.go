package identity

import (
	"os"
	"path/filepath"
	"testing"
)

// A renewal replaces two files, and so does the copy that takes it to the server. Either may be first.
func TestAServerStartsInTheMiddleOfARenewal(t *testing.T) {
	ca := must(NewAuthority("cluster"))
	for _, order := range [][2]string{{KeyFile, CertificateFile}, {CertificateFile, KeyFile}} {
		dir, source := t.TempDir(), t.TempDir()
		renewed := must(ca.Issue(Server(1)))
		ok(t, must(ca.Issue(Server(1))).Save(dir))
		ok(t, renewed.Save(source))
		arrive := func(name string) { ok(t, os.Rename(filepath.Join(source, name), filepath.Join(dir, name))) }

		arrive(order[0])
		keeper, err := Keep(dir)
		if err != nil {
			t.Fatalf("with only the new %s: %v", order[0], err)
		}
		if _, err := handshake(keeper.DoorTLS(), must(ca.Issue(Operator(1))).ClientTLS()); err != nil {
			t.Errorf("with only the new %s, it cannot be called: %v", order[0], err)
		}
		if keeper.Refused() == nil {
			t.Errorf("with only the new %s, it reports no problem", order[0])
		}

		arrive(order[1])
		keeper.reload()
		if keeper.Refused() != nil || !leafOf(keeper.Current()).Equal(leafOf(renewed)) {
			t.Errorf("once %s has come too, it has not taken up the renewal: %v", order[1], keeper.Refused())
		}
	}
}
