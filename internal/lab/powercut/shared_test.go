//go:build powercut

package powercut

import (
	"path/filepath"
	"testing"
)

// copying is a blackout, after which a script replaces each server's data folder, $1, or its first replica's, $2, with a copy.
func copying(name, script string) fault {
	return fault{"everything, and then " + name, func(c *cluster, m *machine) string {
		when := c.moment(m)
		c.blackout()
		rings, _ := filepath.Glob(filepath.Join(m.Data, "*", "log", "ring*"))
		c.t.Logf("server %d has %d links to a ring", m.ID, len(rings))
		for _, m := range c.machines {
			sh(c.t, "sh", "-ec", script+`; sync -f "$1"`, "-", m.Data, m.replicaDir())
		}
		return when
	}}
}

// After a cut, some records are only in a file that several replicas' folders share.
func TestCopiesOfFolders(t *testing.T) {
	c := runFaults(t, []fault{
		copying("cp -r", `mv $1 $1.old; cp -r $1.old $1; rm -r $1.old`),
		copying("cp -a", `mv $1 $1.old; cp -a $1.old $1; rm -r $1.old`),
		copying("tar", `tar -C $1 -cf $1.tar .; rm -r $1; mkdir $1; tar -C $1 -xf $1.tar; rm $1.tar`),
		copying("one replica's is put back", `cp -a $2 $1.copy; rm -r $2; mv $1.copy $2`),
		copying("one replica's is copied over itself", `cp -a $2 $1.copy; cp -rT $1.copy $2; rm -r $1.copy`),
	})
	if c.count("is damaged") > 0 {
		t.Error("a true copy looked damaged")
	}
}
