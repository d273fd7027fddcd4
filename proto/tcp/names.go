package tcp

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"
)

// promptLookUp is how long a look-up may take before its name's last answer is used in its place.
// An answer that is out of date does no harm, since TLS checks who is at the other end.
const promptLookUp = 200 * time.Millisecond

// names remembers the hosts that this process has dialled, which are those of a cluster's servers.
type names struct {
	resolve func(host string) ([]string, error)

	mu     sync.Mutex
	newest map[string]*lookUp
}

// A lookUp is one question to the resolver, which has its own time limit.
type lookUp struct {
	began   time.Time
	earlier []string // the host's last answer before this, if any

	done chan struct{} // closed once the rest is set
	ips  []string      // after a failure, the earlier ones
	err  error         // nil if there are ips
}

var known = names{resolve: net.LookupHost, newest: map[string]*lookUp{}}

// LookUp turns HOST:PORT into numeric addresses. If ctx ends first, the look-up goes on, and a later call gets its answer.
// So a caller whose attempts are each shorter than a look-up still connects. While DNS is slow or fails, a host keeps its last answer.
func LookUp(ctx context.Context, address string) (numeric []string, _ error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil || host == "" || net.ParseIP(host) != nil {
		return []string{address}, err
	}
	ips, err := known.lookUp(ctx, host)
	for _, ip := range ips {
		numeric = append(numeric, net.JoinHostPort(ip, port))
	}
	return numeric, err
}

func (n *names) lookUp(ctx context.Context, host string) ([]string, error) {
	l := n.join(host)
	var late <-chan time.Time
	if l.earlier != nil {
		late = time.After(promptLookUp - time.Since(l.began))
	}
	select {
	case <-l.done:
		return l.ips, l.err
	case <-late:
		return l.earlier, nil
	case <-ctx.Done():
		return nil, fmt.Errorf("look up %s: %w", host, context.Cause(ctx))
	}
}

// join returns the host's look-up that is under way, and starts one if there is none.
func (n *names) join(host string) *lookUp {
	n.mu.Lock()
	defer n.mu.Unlock()
	l := &lookUp{began: time.Now(), done: make(chan struct{})}
	if last := n.newest[host]; last != nil {
		select {
		case <-last.done:
			l.earlier = last.ips
		default:
			return last
		}
	}
	n.newest[host] = l
	go func() {
		defer close(l.done)
		l.ips, l.err = n.resolve(host)
		if l.err != nil && l.earlier != nil {
			l.ips, l.err = l.earlier, nil
		}
	}()
	return l
}
