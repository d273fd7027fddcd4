package provision

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"testing"
)

func requestedKey(f *Folder) []byte {
	block, _ := pem.Decode(must(f.RequestAuthority()))
	return must(x509.ParseCertificateRequest(block.Bytes)).RawSubjectPublicKeyInfo
}

func TestARestoreKeepsTheKeyOfAPendingRequestWithItsAuthority(t *testing.T) {
	for name, test := range map[string]struct {
		restore func(old *Folder) Restore
		kept    bool
	}{
		"--replaces":      {func(old *Folder) Restore { return Restore{Replaces: old.Dir} }, true},
		"--authority":     {func(old *Folder) Restore { return Restore{Generation: 1, Authority: old.AuthorityDir()} }, true},
		"--new-authority": {func(old *Folder) Restore { return Restore{Replaces: old.Dir, NewAuthority: true} }, false},
	} {
		old := newTiny(t)
		asked, r := requestedKey(old.Folder), test.restore(old.Folder)
		r.Backup = old.backUp(t)
		if kept := bytes.Equal(asked, requestedKey(must(restoreTiny(t, r)).Folder)); kept != test.kept {
			t.Errorf("with %s, the key was kept: %v", name, kept)
		}
	}
}
