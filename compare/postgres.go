package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/jackc/pgx/v5/pgxpool"
)

// postgresConnections is the size of each shard's pool.
const postgresConnections = 64

// A commit waits for fsync on the primary and on one of its two standbys: a majority of three.
const postgresSettings = `
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
log_min_messages = panic
fsync = on
synchronous_commit = on
synchronous_standby_names = 'ANY 1 (*)'
max_connections = 200
max_prepared_transactions = 10000
shared_buffers = 512MB
max_wal_size = 8GB
checkpoint_timeout = 30min
`

// postgres starts shards, each a primary with two standbys.
type postgres struct {
	*yard
	bin string
	mu  sync.Mutex // for the yard, since shards start together
}

func newPostgres(y *yard) (*postgres, error) {
	found, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb")
	if onPath, err := exec.LookPath("initdb"); err == nil && len(found) == 0 {
		found = append(found, onPath)
	}
	if len(found) == 0 {
		return nil, errors.New("no initdb: install PostgreSQL (apt-get install postgresql), or put it on the PATH")
	}
	p := &postgres{yard: y, bin: filepath.Dir(found[len(found)-1])}
	if os.Getuid() != 0 {
		return p, nil
	}

	// PostgreSQL refuses to run as root.
	nobody, err := user.Lookup("nobody")
	if err != nil {
		return nil, err
	}
	uid, _ := strconv.Atoi(nobody.Uid)
	gid, _ := strconv.Atoi(nobody.Gid)
	y.user = &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
	return p, os.Chown(y.dir, uid, gid)
}

// startShard takes three ports, the primary's first, and returns once both standbys follow.
func (p *postgres) startShard(ctx context.Context, ports []string) (*pgxpool.Pool, error) {
	primary := ports[0]
	if err := p.run("initdb", "-D", primary, "-U", "bench", "--auth=trust", "--no-sync", "--no-locale"); err != nil {
		return nil, err
	}
	if err := os.WriteFile(p.path(primary+"/postgresql.conf"), []byte(strings.TrimSpace(postgresSettings)), 0o600); err != nil {
		return nil, err
	}
	if err := p.start(primary); err != nil {
		return nil, err
	}

	address := "host=127.0.0.1 user=bench dbname=postgres sslmode=disable port=" + primary
	config, err := pgxpool.ParseConfig(address)
	if err != nil {
		return nil, err
	}
	config.MaxConns = postgresConnections
	pool, err := pgxpool.NewWithConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	p.mu.Lock()
	p.onClose(pool.Close)
	p.mu.Unlock()
	if err := await(ctx, pool.Ping); err != nil {
		return nil, err
	}

	for _, standby := range ports[1:] {
		if err := p.run("pg_basebackup", "-D", standby, "-d", address, "--write-recovery-conf", "--checkpoint=fast", "--no-sync"); err != nil {
			return nil, err
		}
		if err := p.start(standby); err != nil {
			return nil, err
		}
	}
	return pool, await(ctx, func(ctx context.Context) error {
		var following int
		err := pool.QueryRow(ctx, "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'").Scan(&following)
		if err == nil && following != len(ports)-1 {
			return fmt.Errorf("only %d standbys follow the primary", following)
		}
		return err
	})
}

func (p *postgres) run(tool string, args ...string) error {
	return runQuietly(p.command(filepath.Join(p.bin, tool), args...))
}

// start runs the server whose data folder is named after its port.
func (p *postgres) start(port string) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.serve(syscall.SIGQUIT, filepath.Join(p.bin, "postgres"), "-D", port, "-p", port)
}
