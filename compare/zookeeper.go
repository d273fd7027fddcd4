package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/go-zookeeper/zk"
)

const zooKeepers = 3

// startZooKeeper connects every locker to the leader, which saves each request a hop. The lock is the manual's recipe.
func startZooKeeper(ctx context.Context, y *yard, classPath string) (lockService, error) {
	if classPath == "" {
		return nil, errors.New("give -zookeeper its class path, or leave it out of -systems")
	}
	ports, err := freePorts(3 * zooKeepers)
	if err != nil {
		return nil, err
	}
	common := "tickTime=2000\ninitLimit=10\nsyncLimit=5\nmaxClientCnxns=0\nadmin.enableServer=false\nsnapCount=10000000\n"
	for i := range zooKeepers {
		common += fmt.Sprintf("server.%d=127.0.0.1:%s:%s;127.0.0.1:%s\n", i+1, ports[zooKeepers+i], ports[2*zooKeepers+i], ports[i])
	}
	y.quiet = true
	for i := range zooKeepers {
		dir := y.path(fmt.Sprint("zookeeper", i+1))
		err := errors.Join(os.Mkdir(dir, 0o755),
			os.WriteFile(dir+"/myid", fmt.Append(nil, i+1), 0o644),
			os.WriteFile(dir+"/zoo.cfg", []byte(common+"dataDir="+dir+"\n"), 0o644))
		if err == nil {
			err = y.serve(syscall.SIGKILL, "java", "-Xms2g", "-Xmx2g", "-XX:+UseParallelGC", "-XX:+AlwaysPreTouch", "-cp", classPath,
				"org.apache.zookeeper.server.quorum.QuorumPeerMain", dir+"/zoo.cfg")
		}
		if err != nil {
			return nil, err
		}
	}
	var leader string
	err = await(ctx, func(context.Context) error {
		for _, port := range ports[:zooKeepers] {
			leader = "127.0.0.1:" + port
			if leads(leader) {
				return nil
			}
		}
		return errors.New("ZooKeeper has no leader")
	})
	return func(int) (locker, error) {
		conn, _, err := zk.Connect([]string{leader}, 30*time.Second, zk.WithLogger(log.New(io.Discard, "", 0)), zk.WithMaxConnBufferSize(4096))
		if err != nil {
			return nil, err
		}
		y.onClose(func() { go conn.Close() }) // each waits for a round of the log
		_, _, err = conn.Exists("/")
		return func(ctx context.Context, name string) (func() error, error) {
			defer context.AfterFunc(ctx, conn.Close)()
			lock := zk.NewLock(conn, "/"+name, zk.WorldACL(zk.PermAll))
			return lock.Unlock, lock.Lock()
		}, err
	}, y.explain(err)
}

func leads(address string) bool {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return false
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(time.Second)) // it is open
	fmt.Fprint(conn, "srvr")
	state, _ := io.ReadAll(conn) // a server that cannot say does not lead
	return bytes.Contains(state, []byte("Mode: leader"))
}
