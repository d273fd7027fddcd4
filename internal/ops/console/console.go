// Package console is the operator's web page. It runs beside the operator, not
// on a server, and sees the cluster only through the public API. So it outlives
// any server, and can do nothing that its certificate cannot.
package console

import (
	"crypto/rand"
	"crypto/subtle"
	"crypto/tls"
	"embed"
	"errors"
	"io/fs"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"sync/atomic"

	"github.com/tollgate-clearing/tollgate/internal/base/amount"
	"github.com/tollgate-clearing/tollgate/internal/base/exactjson"
)

//go:embed page
var page embed.FS

// A Config says which cluster a console shows.
type Config struct {
	Servers []string    // every door, in the servers' order; a removed one's is empty
	TLS     *tls.Config // with an operator's certificate
	Demo    *Demo       // nil for a real cluster
}

// A Demo gives the page its buttons. A demo's console asks for no token.
type Demo struct {
	Kill, Restart func(server uint32) error
	Lie           func(on bool) error
}

// A Console is an http.Handler that answers only on loopback.
type Console struct {
	cluster *cluster
	demo    *Demo
	lying   atomic.Bool
	token   string // keeps out the machine's other users; empty in a demo
	handler http.Handler
}

// New returns a console. It calls the cluster only while a page is open.
func New(config Config) (*Console, error) {
	cluster, err := dial(config.Servers, config.TLS)
	if err != nil {
		return nil, err
	}
	c := &Console{cluster: cluster, demo: config.Demo}
	api := http.NewServeMux()
	api.HandleFunc("GET /api/view", c.view)
	api.HandleFunc("GET /api/find", func(w http.ResponseWriter, r *http.Request) {
		found, err := cluster.find(r.Context(), r.FormValue("q"))
		reply(w, found, err)
	})
	if c.demo == nil {
		c.token = rand.Text()
	} else {
		api.HandleFunc("POST /api/kill/{server}", c.onServer(c.demo.Kill))
		api.HandleFunc("POST /api/restart/{server}", c.onServer(c.demo.Restart))
		api.HandleFunc("POST /api/lie/{on}", c.lie)
	}

	files, _ := fs.Sub(page, "page")
	mux := http.NewServeMux()
	mux.Handle("/", http.FileServerFS(files))
	mux.HandleFunc("GET /decimals.json", func(w http.ResponseWriter, _ *http.Request) { reply(w, amount.Decimals(), nil) })
	mux.Handle("/api/", c.needToken(api))
	c.handler = http.NewCrossOriginProtection().Handler(mux)
	return c, nil
}

// URL returns the page's address, with its token. A browser never sends the
// fragment, so the token reaches no log, and no cookie exists for another site to use.
func (c *Console) URL(address net.Addr) string {
	if c.token == "" {
		return "http://" + address.String() + "/"
	}
	return "http://" + address.String() + "/#" + c.token
}

// Close closes the console's connections to the cluster.
func (c *Console) Close() { c.cluster.close() }

func (c *Console) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	// The host matters too: another site can point its own name at loopback.
	if !onLoopback(r.RemoteAddr) || !onLoopback(r.Host) {
		http.Error(w, "the console answers only on loopback: run `tollgate console` on your own machine, or tunnel with ssh -L", http.StatusForbidden)
		return
	}
	w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'; base-uri 'none'")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	c.handler.ServeHTTP(w, r)
}

func onLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	ip, _ := netip.ParseAddr(host)
	return host == "localhost" || ip.IsLoopback()
}

func (c *Console) needToken(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if c.demo == nil && subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+c.token)) == 0 {
			http.Error(w, "open the whole address that `tollgate console` printed", http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(w, r)
	}
}

func (c *Console) view(w http.ResponseWriter, _ *http.Request) {
	reply(w, struct {
		view
		Demo  bool `json:"demo"`
		Lying bool `json:"lying"`
	}{c.cluster.look(), c.demo != nil, c.lying.Load()}, nil)
}

// onServer serves a button that acts on one server.
func (c *Console) onServer(act func(uint32) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		id, err := strconv.Atoi(r.PathValue("server"))
		if err != nil || id < 1 || id > len(c.cluster.conns) {
			reply(w, nil, errors.New("there is no such server"))
			return
		}
		reply(w, nil, act(uint32(id)))
	}
}

func (c *Console) lie(w http.ResponseWriter, r *http.Request) {
	on := r.PathValue("on") == "true"
	err := c.demo.Lie(on)
	if err == nil {
		c.lying.Store(on)
	}
	reply(w, nil, err)
}

func reply(w http.ResponseWriter, value any, err error) {
	if err != nil {
		http.Error(w, err.Error(), http.StatusUnprocessableEntity)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = exactjson.Encode(w, value) // fails only if the browser has gone
}
