package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func TestAListOfTheRevokedKeepsAllButALineThatWasCutShort(t *testing.T) {
	w := RevokedWriter{Dir: t.TempDir(), Cluster: "c"}
	path := filepath.Join(w.Dir, RevokedFile)
	if err := os.WriteFile(path, []byte(revokedHeading+"c\n7.7\n12.3"), 0o600); err != nil { // 12.34 was being added
		t.Fatal(err)
	}
	for _, number := range []uint32{1, 2, 1} {
		if err := w.Add([]domain.TerminalID{domain.Terminal(1, number)}); err != nil {
			t.Fatal(err)
		}
	}
	if list, err := ReadRevoked(path); fmt.Sprint(list) != "{c [1.1 7.7 1.2]  false}" {
		t.Errorf("it has %v, with error %v", list, err)
	}
}
