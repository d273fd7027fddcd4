package released

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/ops/salvage"
)

func TestARecordedAbortBindsARestoreOfEachRelease(t *testing.T) {
	eachRelease(t, func(t *testing.T, release version.Number) {
		f := unpack(t, release, "killed")
		o := salvage.Options{To: t.TempDir(), Scratch: t.TempDir(), Disks: []string{f.data(1), f.data(2), f.data(5), f.data(6)},
			Last: salvage.Last{Archive: f.config.Archive, Bundle: f.data(1)}}
		_, err := salvage.Run(t.Context(), o)
		check(t, err)
		declined, err := client.ParsePaymentID(fmt.Sprintf("1.1:1:%d:%032x", time.Now().UnixMilli(), 7))
		check(t, err)
		line := fmt.Sprintf(`{"kind":"payment","id":%q,"state":"aborted","reason":"declined"}`+"\n", declined)
		check(t, os.WriteFile(filepath.Join(o.To, salvage.LaterFile), []byte(line), 0o600))

		c := localtest.Start(t, localcluster.Options{Shards: shards, Restore: provision.Restore{Backup: o.To, Generation: 1, NewAuthority: true}})
		f.checkBooks(t, c)
		if p, err := localtest.Dial(t, c, "1.1", client.Config{}).Pay(t.Context(), declined, transfer(1, accounts/2+1, 1)); p.Reason != client.Declined {
			t.Errorf("the id that was declined is now %+v, with error %v", p, err)
		}
		f.goOn(t, c)
	})
}
