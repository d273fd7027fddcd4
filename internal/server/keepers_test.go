package server

import (
	"errors"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/server/layout"
)

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// withClosedBundle returns a server that cannot write to its bundle. Its one shard is on servers 1 to 3, and 4 to 6 are spares.
func withClosedBundle(t *testing.T, self domain.MachineID) *server {
	filed, err := clusterfile.New(clusterfile.Layout{Shards: 1, Replicas: 3, Machines: 6, Port: clusterfile.DefaultPort, Hosts: []clusterfile.Host{{Name: "127.0.0.1"}}})
	succeed(t, err)
	filed.Witnesses = nil
	b := &bundle{config: filed, self: filed.Server(self)}
	b.Options = Options{Bundle: t.TempDir(), Data: t.TempDir(), Log: slog.New(slog.DiscardHandler)}
	succeed(t, os.WriteFile(b.learntFolder(), nil, 0o600)) // permissions would not stop root
	held, err := layout.Hold(self, filed, layout.Saved{})
	succeed(t, err)
	b.holding.Store(held)
	return &server{bundle: b}
}

// changesOf returns a cluster's file after each kind of change, and the news that tells of it.
var changesOf = map[string]func(*testing.T, *clusterfile.Config) (*clusterfile.Config, layout.News){
	"a seat moves": func(t *testing.T, c *clusterfile.Config) (*clusterfile.Config, layout.News) {
		c, err := c.After(c.MoveOf(0, 3, 4))
		succeed(t, err)
		return c, firstEdition(t, c)
	},
	"a server moves": func(t *testing.T, c *clusterfile.Config) (*clusterfile.Config, layout.News) {
		succeed(t, c.Move(3, clusterfile.Host{Name: "127.0.0.2"}, clusterfile.DefaultPort))
		return c, layout.News{Machines: []clusterfile.Server{c.Server(3)}}
	},
	"a spare moves": func(t *testing.T, c *clusterfile.Config) (*clusterfile.Config, layout.News) {
		succeed(t, c.Move(6, clusterfile.Host{Name: "127.0.0.2"}, clusterfile.DefaultPort))
		return c, layout.News{Machines: []clusterfile.Server{c.Server(6)}}
	},
	"a setting changes": func(t *testing.T, c *clusterfile.Config) (*clusterfile.Config, layout.News) {
		c.RepairAfter = time.Hour
		c.Published.Settings = 1
		return c, firstEdition(t, c)
	},
}

func firstEdition(t *testing.T, c *clusterfile.Config) layout.News {
	c.Published.Edition = 1
	text, err := c.Text()
	succeed(t, err)
	return layout.News{Logged: call.Layout{Cluster: c.ID, Edition: 1, File: text}}
}

func (s *server) changed(t *testing.T, how string) (*clusterfile.Config, layout.News) {
	text, err := s.config.Text()
	succeed(t, err)
	own, err := clusterfile.Parse(text)
	succeed(t, err)
	return changesOf[how](t, own)
}

func (s *server) save(t *testing.T, news layout.News) error {
	next, err := s.Holding().Hear(news)
	succeed(t, err)
	return s.saveLayout(next)
}

func TestAServerFollowsNoMoveThatItsBundleCannotKeep(t *testing.T) {
	for _, c := range []struct {
		change  string
		self    domain.MachineID
		refuses bool
	}{
		{"a seat moves", 1, true}, {"a seat moves", 4, true}, {"a seat moves", 3, false}, {"a seat moves", 5, false},
		{"a server moves", 1, true}, {"a server moves", 5, false},
		{"a spare moves", 1, false}, {"a setting changes", 1, false},
	} {
		s := withClosedBundle(t, c.self)
		_, news := s.changed(t, c.change)
		err := s.noteLayoutFailure(s.save(t, news))
		_, saved := s.readLayout()
		if problems := s.layoutProblems(); errors.Is(err, errUnkept) != c.refuses || (saved == nil) != c.refuses || (problems != nil) != c.refuses {
			t.Errorf("%s: server %d says %v, would start from %v, and has the problems %q", c.change, c.self, err, saved, problems)
		}
	}
}

func TestAMoveIsFollowedOnceTheBundleHasIt(t *testing.T) {
	for _, change := range []string{"a seat moves", "a server moves"} {
		for _, remedy := range []string{"the folder is opened", "the file is copied"} {
			for _, followedBefore := range []bool{false, true} { // and then given a closed bundle that lacks it
				s := withClosedBundle(t, 1)
				file, news := s.changed(t, change)
				if held := s.Holding(); followedBefore {
					next, err := held.Hear(news)
					succeed(t, err)
					s.holding.Store(next)
					succeed(t, s.saveLayout(next))
					s.mendBundle()
				} else if err := s.noteLayoutFailure(s.receiveNews(t.Context(), news)); err == nil || s.Holding() != held {
					t.Fatalf("%s: the server follows that", change)
				}
				if problems := s.layoutProblems(); len(problems) != 1 || !strings.Contains(problems[0], "let the server write") {
					t.Errorf("%s: the problems are %q", change, problems)
				}
				if remedy == "the folder is opened" {
					succeed(t, os.Remove(s.learntFolder()))
				} else {
					held, err := s.Holding().Refile(file)
					succeed(t, err)
					s.holding.Store(held)
				}
				s.mendBundle()
				if unkept, err := s.unkept.Load(), s.save(t, news); unkept != nil || err != nil {
					t.Errorf("%s, and %s: the server has a problem (%v), or says %v", change, remedy, unkept != nil, err)
				}
			}
		}
	}
}

func TestNoMoveIsLoggedThatAServerSaysItCannotKeep(t *testing.T) {
	closed, open := withClosedBundle(t, 1), withClosedBundle(t, 2)
	succeed(t, os.Remove(open.learntFolder()))
	bubbletest.Run(t, func(t *testing.T) {
		ask := func(id domain.MachineID) string {
			switch id {
			case 1:
				return closed.tryBundle()
			case 2:
				return open.tryBundle()
			}
			<-t.Context().Done()
			return ""
		}
		if err := askKeepers([]domain.MachineID{3, 2, 1}, ask); err == nil || !strings.HasPrefix(err.Error(), "server 1 ") {
			t.Errorf("with a closed bundle it says %v", err)
		}
		succeed(t, askKeepers([]domain.MachineID{3, 2}, ask))
	})
	if left, err := os.ReadDir(open.learntFolder()); err != nil || len(left) > 0 {
		t.Errorf("the question left %v: %v", left, err)
	}
}
