package main

import (
	"fmt"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestARunningServerSaysWhatItMakesOfItsClusterFile(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir, "file="+c.Dir+"/servers/1/cluster.yaml", "log="+c.LogPath(1), fmt.Sprint("pid=", c.Pid(1))).play(`
$ says() { eventually "tollgate status | grep -q '$1'" || tollgate status; }; cp $file good
$ edit() { sed "$1" good >$file.new && mv $file.new $file && kill -HUP $pid; }
$ kill -HUP $pid; eventually 'grep "all of it is in force" $log'
$ echo "reserve_megabyte: 10" >>$file; says 'could not start again.*field reserve_megabyte not found'
$ eventually 'grep "WARN.*reserve_megabyte not found" $log'; tollgate account open 7 --owner 1 --currency EUR
account 7 is open
$ edit 's/^pace: .*/pace: 7ms/; s/data: .*/data: elsewhere/'; says 'wait for a restart (pace, its own data)'
$ edit 's/^id: .*/id: another/'; says 'could not start again.*another cluster'
$ edit 's,address: .*,address: s4://ledger,'; says 'could not start again.*s4://ledger'
$ edit 's/^servers:/reserve_megabytes: 10\nservers:/'; eventually 'tollgate status'
$ rm $file; says 'could not start again.*no such file'
$ edit ''; eventually 'tollgate status'
`)
}

func TestInitRefusesHostsThatNobodyCanDial(t *testing.T) {
	t.Parallel()
	newShell(t).play(`
$ for hosts in db1:7100 10.0.0.7:7100 http://db1 me@db1 'db1 db2' 'db1, db2' 'db1;db2' db1,,db2 db..example -db '*' db[1-3] \
    10.0.0.256 10.0.7 10.0.0.0/24 0.0.0.0 :: '[fd00::1]' fe80::1 224.0.0.1 255.255.255.255; do \
    tollgate init --hosts="$hosts" 2>&1 | grep -q "nobody can dial the host" || echo "$hosts"; done; ls
$ tollgate init --hosts localhost,db2,db3
tollgate: db2 could not dial localhost, which means itself there: ...
[exit 1]
$ tollgate init --shards 2 --hosts DB-1.example.,db_2,3rd,10.0.0.7,fd00::1,fe80::1%eth0 >/dev/null
$ tollgate move 1 db9:7100; tollgate move 1 127.0.0.1
tollgate: nobody can dial the host "db9:7100": ...
tollgate: db_2 could not dial 127.0.0.1, ...
[exit 1]
`)
}
