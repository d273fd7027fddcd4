package main

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

// The bare system is the least that a logged hand-off can take on this machine. A message goes from a client through a door to a leader,
// which syncs it while two followers do, and then back. Each is a process, and does nothing else: six trips and one sync in sequence.
const (
	bareMessage = 128
	bareLog     = 1 << 20
)

// startBareLocks has its lockers take turns in this process, and each release go down the chain.
func startBareLocks(ctx context.Context, y *yard) (lockService, error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	ports, err := freePorts(4)
	if err != nil {
		return nil, err
	}
	door, leader, followers := ports[0], ports[1], ports[2:]
	for _, args := range [][]string{{followers[0], "log0"}, {followers[1], "log1"}, {leader, "log2", followers[0], followers[1]}, {door, "", leader}} {
		if err := y.serve(syscall.SIGKILL, program, append([]string{"relay"}, args...)...); err != nil {
			return nil, err
		}
	}
	conn, err := dialRelay(ctx, door)
	if err != nil {
		return nil, err
	}
	y.onClose(func() { conn.Close() })
	var turn sync.Mutex
	message := make([]byte, bareMessage)
	release := func() error {
		defer turn.Unlock()
		return pass(message, []net.Conn{conn}, func() error { return nil })
	}
	lock := func(context.Context, string) (func() error, error) {
		turn.Lock()
		return release, nil
	}
	return func(int) (locker, error) { return lock, nil }, nil
}

func dialRelay(ctx context.Context, port string) (conn net.Conn, _ error) {
	err := await(ctx, func(context.Context) (err error) {
		conn, err = net.Dial("tcp", "127.0.0.1:"+port)
		return err
	})
	return conn, err
}

// pass sends a message on, works meanwhile, and waits for every answer.
func pass(message []byte, to []net.Conn, work func() error) (err error) {
	for _, conn := range to {
		_, failed := conn.Write(message)
		err = errors.Join(err, failed)
	}
	err = errors.Join(err, work())
	for _, conn := range to {
		_, failed := io.ReadFull(conn, message)
		err = errors.Join(err, failed)
	}
	return err
}

// relay is one process of the chain. Its arguments are its port, its log or nothing, and the ports that come next.
func relay(ctx context.Context, args []string) error {
	listener, err := net.Listen("tcp", "127.0.0.1:"+args[0])
	if err != nil {
		return err
	}
	next := make([]net.Conn, len(args[2:]))
	for i := range next {
		next[i], err = dialRelay(ctx, args[2+i])
		if err != nil {
			return err
		}
	}
	message := make([]byte, bareMessage)
	store := func() error { return nil }
	if args[1] != "" {
		store, err = openBareLog(args[1], message)
		if err != nil {
			return err
		}
	}
	from, err := listener.Accept()
	for err == nil {
		if _, err := io.ReadFull(from, message); err != nil {
			return nil // the run is over
		}
		if err = pass(message, next, store); err == nil {
			_, err = from.Write(message)
		}
	}
	return err
}

// openBareLog returns the way to store the message. It fills the file first, so that no sync has to grow it.
func openBareLog(path string, message []byte) (store func() error, _ error) {
	if err := os.WriteFile(path, make([]byte, bareLog), 0o600); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|syscall.O_DSYNC, 0)
	if err != nil {
		return nil, err
	}
	var at int64
	return func() error {
		at = (at + bareMessage) % bareLog
		_, err := file.WriteAt(message, at)
		return err
	}, file.Sync()
}
