package console

import (
	"crypto/tls"
	"net/http/httptest"
	"testing"
)

func TestWhoMayUseIt(t *testing.T) {
	var killed []uint32
	config := Config{Servers: []string{"127.0.0.1:1"}, TLS: &tls.Config{}}
	plain, _ := New(config)
	defer plain.Close()
	config.Demo = &Demo{Kill: func(server uint32) error { killed = append(killed, server); return nil }}
	demo, _ := New(config)
	defer demo.Close()

	const here = "127.0.0.1:80"
	for _, c := range []struct {
		name                            string
		console                         *Console
		method, path, from, host, token string
		site                            string
		want                            int
	}{
		{"the operator", plain, "GET", "/api/view", here, here, plain.token, "", 200},
		{"no token", plain, "GET", "/api/view", here, here, "", "", 401},
		{"a wrong token", plain, "GET", "/api/find?q=1", here, here, "x", "", 401},
		{"another machine", plain, "GET", "/api/view", "10.0.0.1:80", here, plain.token, "", 403},
		{"no buttons outside the demo", plain, "POST", "/api/kill/1", here, here, plain.token, "", 404},
		{"the demo", demo, "POST", "/api/kill/1", here, "localhost:80", "", "same-origin", 200},
		{"no such server", demo, "POST", "/api/kill/2", here, here, "", "", 422},
		{"the demo from another machine", demo, "GET", "/", "10.0.0.1:80", here, "", "", 403},
		{"a name that points at loopback", demo, "GET", "/api/view", here, "example.com:80", "", "", 403},
		{"another site's form", demo, "POST", "/api/kill/1", here, here, "", "cross-site", 403},
	} {
		r, w := httptest.NewRequest(c.method, c.path, nil), httptest.NewRecorder()
		r.RemoteAddr = c.from
		r.Host = c.host
		r.Header.Set("Authorization", "Bearer "+c.token)
		r.Header.Set("Sec-Fetch-Site", c.site)
		c.console.ServeHTTP(w, r)
		if w.Code != c.want {
			t.Errorf("%s: got %d %s", c.name, w.Code, w.Body)
		}
	}
	if len(killed) != 1 {
		t.Errorf("killed %v", killed)
	}
}
