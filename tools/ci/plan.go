package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

var (
	usualSteps = []string{"flush", "lint", "generated", "results", "alerts", "peers", "release", "sim", "test", "drills", "benchmarks",
		"portable", "browser", "integration", "race", "race_drills", "heavy", "known_issues", "reproductions"}
	// deepSteps check the checks, or look for races where goroutines take turns.
	deepSteps = []string{"planted", "spec", "fuzz", "race_sim", "race_serial"}
)

// The cores of each kind of lane. Tests have failed with fewer, or when they shared them: see journal/steady-ci.md.
const (
	testCores      = 3 * (packageCores + 1) // for go test ./..., which also links and starts servers
	racePoolCores  = 2 * packageCores       // for all the packages that start no server
	packageCores   = 5                      // for each package that runs at once in those two, and for one that starts servers
	serialCores    = 3
	taggedCores    = 4 // for a heavy file, a known issue, a reproduction, or a package's integration tests
	drillCores     = 3
	raceDrillCores = 8
	greedyCores    = 8 // for a drill that overloads its cluster. With fewer, storm would send less
)

// racedAtOnce is how many of a package's tests may run their servers at once under the detector. Go would start one for each core, and leave no slack.
const racedAtOnce = 2

const (
	simulator   = "internal/lab/sim"
	overload    = "internal/lab/overload"
	drills      = "internal/lab/drill"
	greedy      = "internal/lab/drill/greedy"
	nodeOutput  = "sdk/node/dist"
	longestPart = 4 * time.Minute
)

// serial are the packages that are slow under the race detector, and start no goroutine. One that comes to start any goes back to the step race.
var serial = []string{"internal/shard", "internal/node/leader"}

// hungry are the drills that get a wider lane. They check their history under load, so the slower the check, the more there is to check.
var hungry = []string{"grow"}

// A planner makes the jobs from what it finds in the tree. It names no test.
type planner struct {
	tree
	past     durations
	jobs     []*job
	prepared map[string]*job
	err      error
}

func plan(past durations) ([]*job, error) {
	p := &planner{tree: tree{}, past: past, prepared: map[string]*job{}}
	p.scripts()
	p.untagged()
	p.race()
	p.simulations()
	p.drills()
	p.tagged()
	p.reproductions()
	return p.jobs, p.err
}

func (p *planner) add(j job) *job {
	if j.expected == 0 {
		j.expected = p.past.of(j.group())
	}
	if j.suite != nil {
		j.needs = append(j.needs, p.program(j.suite.variant))
	}
	if j.kind == timed && j.writers == 0 {
		j.writers = 1
	}
	p.jobs = append(p.jobs, &j)
	return &j
}

// once adds a job that others need, unless it is there already.
func (p *planner) once(j job) *job {
	j.kind = setup
	if p.prepared[j.name()] == nil {
		p.prepared[j.name()] = p.add(j)
	}
	return p.prepared[j.name()]
}

func (p *planner) find(v variant) []pkg {
	packages, err := p.packages(v)
	p.err = errors.Join(p.err, err)
	return packages
}

func (p *planner) names(path, variable string) []string {
	names, err := namesIn(path, variable)
	p.err = errors.Join(p.err, err)
	return names
}

func function(name string) []string { return []string{".ci/run", "--call", name} }

// program builds the tollgate that a variant's tests start. It also fills Go's cache for their own builds.
func (p *planner) program(v variant) *job {
	j := job{step: "build", what: v.String(), cores: 12, online: true}
	var flags []string
	if v.race {
		flags = raced.flags()
	} else if v == portable {
		flags = portable.flags()
		j.cores = 2
		j.needs = []*job{p.program(plain)}
	}
	j.command = slices.Concat([]string{"go", "build", "-o", programOf(v)}, flags, []string{"./cmd/tollgate"})
	return p.once(j)
}

// shared adds a job that runs a binary of one package's tests, which is built once for all such jobs.
func (p *planner) shared(j job, s suite, dir string) {
	what := strings.Join(slices.DeleteFunc([]string{s.variant.String(), s.tag, dir}, func(s string) bool { return s == "" }), ":")
	s.packages = []string{dir}
	s.binary = filepath.Join(scratch, fileName(what)+".test")
	j.needs = append(j.needs, p.once(job{step: "build", what: what, cores: 2, online: true, needs: []*job{p.program(s.variant)},
		command: slices.Concat([]string{"go", "test", "-c", "-o", s.binary}, s.variant.flags(), []string{"./" + dir})}))
	j.suite = &s
	p.add(j)
}

// compiled fills Go's cache with every package's tests, so that a job which runs many has only to link them.
// What does not compile is left for that job to report.
func (p *planner) compiled(v variant) *job {
	return p.once(job{step: "build", what: v.String() + ":tests", cores: 8, online: true, needs: []*job{p.program(v)},
		command: slices.Concat([]string{"go", "list", "-e", "-export", "-test"}, v.flags(), []string{"./..."})})
}

func (p *planner) install(step string) *job {
	return p.once(job{step: "install", what: step, cores: 1, online: true, command: function("install_" + step)})
}

func (p *planner) scripts() {
	built := []*job{p.program(plain)}
	tools := []*job{p.program(plain), p.once(job{step: "build", what: "tools", cores: 4, online: true, command: function("build_tools")})}
	for _, j := range []job{
		{step: "flush", kind: flush, cores: 1},
		{step: "lint", kind: untimed, cores: 4, online: true, grows: true, needs: append([]*job{p.install("lint")}, tools...)},
		{step: "generated", kind: untimed, cores: 1, online: true, needs: tools},
		{step: "results", kind: untimed, cores: 1, online: true, needs: tools},
		{step: "alerts", kind: untimed, cores: 1, needs: []*job{p.install("alerts")}},
		{step: "peers", cores: 2, online: true, needs: built},
		{step: "release", cores: 4, online: true, grows: true, needs: append([]*job{p.install("release")}, tools...), holds: nodeOutput},
		{step: "sim", kind: untimed, cores: 4, grows: true, needs: built},
		{step: "benchmarks", cores: taggedCores, needs: built},
		{step: "portable", what: "demo", cores: taggedCores, needs: []*job{p.program(portable)}},
		{step: "planted", kind: untimed, cores: 12, grows: true, needs: built},
		{step: "spec", kind: untimed, cores: 4, online: true, grows: true},
		{step: "fuzz", kind: untimed, cores: 4, grows: true, needs: built},
	} {
		j.command = function("step_" + j.step)
		p.add(j)
	}
}

// untagged is the README's command, and the poller for other systems.
// The first starts up to fifteen clusters at once, so no job that starts any runs beside it.
func (p *planner) untagged() {
	all := &suite{timeout: 30 * time.Minute}
	for _, found := range p.find(plain) {
		all.tests = append(all.tests, found.tests()...)
	}
	p.add(job{step: "test", cores: testCores, writers: mostWriters, online: true, needs: []*job{p.compiled(plain)}, suite: all})

	polling := &suite{variant: portable, timeout: 10 * time.Minute,
		packages: []string{"client", "internal/server/door", "internal/server/netpoll", "internal/node/peer"}}
	for _, found := range p.find(portable) {
		if slices.Contains(polling.packages, found.dir) {
			polling.tests = append(polling.tests, found.tests()...)
		}
	}
	p.add(job{step: "portable", what: "tests", cores: 2 * packageCores, writers: 2, suite: polling})
}

// race gives a lane to each package that starts servers. The rest share one.
func (p *planner) race() {
	pool := &suite{variant: raced, timeout: 45 * time.Minute}
	for _, found := range p.find(raced) {
		s := suite{variant: raced, timeout: pool.timeout, tests: found.tests(), flags: []string{fmt.Sprint("parallel=", racedAtOnce)}}
		switch {
		case found.dir == simulator || found.dir == overload:
		case found.dir == drills:
			s.skip = pattern("TestDrills")
			s.tests = without(s.tests, "TestDrills")
			p.split(job{step: "race", cores: packageCores}, s, found.dir, 1)
		case slices.Contains(serial, found.dir) && !found.concurrent():
			p.split(job{step: "race_serial", kind: untimed, cores: serialCores}, s, found.dir, 0)
		case found.startsServers() || slices.Contains(serial, found.dir):
			p.split(job{step: "race", cores: packageCores}, s, found.dir, 0)
		default:
			pool.packages = append(pool.packages, found.dir)
			pool.tests = append(pool.tests, s.tests...)
		}
	}
	others := p.add(job{step: "race", what: "others", cores: racePoolCores, grows: true, needs: []*job{p.compiled(raced)}, suite: pool})
	others.writers = 0 // they start no cluster, so they can run beside go test ./...
}

// split deals a package's tests out to so many jobs, or with 0 to as many as its past duration asks for.
// The last runs whatever the others do not, examples included.
func (p *planner) split(j job, s suite, dir string, parts int) {
	j.what = dir
	whole := p.past.of(j.group())
	if parts == 0 {
		parts = int(whole/longestPart) + 1
	}
	parts = min(parts, len(s.tests))
	if parts <= 1 {
		s.packages = []string{dir}
		j.suite = &s
		p.add(j)
		return
	}
	dealt := make([][]test, parts)
	for i, t := range s.tests {
		dealt[i%parts] = append(dealt[i%parts], t)
	}
	j.expected = whole / time.Duration(parts)
	for i, tests := range dealt {
		part := s
		part.tests = tests
		if i < parts-1 {
			part.run = pattern(namesOf(tests)...)
		} else {
			part.skip = strings.TrimPrefix(s.skip+"|"+pattern(namesOf(slices.Concat(dealt[:i]...))...), "|")
		}
		j.part = i + 1
		p.shared(j, part, dir)
	}
}

// A simulation's goroutines take turns, so the detector can find only what two simulations share, or a fault in the
// taking of turns. The short tests show that. Under the detector Pebble records stacks behind one lock, so each process has one core.
func (p *planner) simulations() {
	const longSeeds, twoAtOnce, repeats = "TestSeedsThatOnceFailed", "TestASeedReplaysExactly", "TestTheSame"
	for _, found := range p.find(raced) {
		s := suite{variant: raced, timeout: 45 * time.Minute}
		switch found.dir {
		case simulator:
			short := s
			short.flags = []string{"short"}
			short.skip = pattern(longSeeds)
			short.tests = without(found.tests(), longSeeds)
			p.split(job{step: "race_sim", kind: untimed, cores: 1}, short, simulator, 32)
			s.run = pattern(twoAtOnce)
			s.tests = []test{{simulator, twoAtOnce}}
			p.shared(job{step: "race_sim", what: "replay", kind: untimed, cores: 4}, s, simulator)
		case overload:
			s.packages = []string{overload}
			s.run = "^" + repeats
			s.tests = slices.DeleteFunc(found.tests(), func(t test) bool { return !strings.HasPrefix(t.name, repeats) })
			p.add(job{step: "race_sim", what: overload, kind: untimed, cores: 2, suite: &s})
		}
	}
}

func without(tests []test, name string) []test {
	return slices.DeleteFunc(slices.Clone(tests), func(t test) bool { return t.name == name })
}

// drills gives each drill a lane: under the detector all of them, and without it those that go test ./... leaves out.
func (p *planner) drills() {
	all := p.names(drills+"/drill.go", "All")
	overloading := p.names(drills+"/drill.go", "Greedy")
	long := p.names(drills+"/drill_test.go", "tagged")
	lane := func(step string, v variant, name string, cores int) {
		dir := drills
		if slices.Contains(overloading, name) {
			dir = greedy
			cores = greedyCores
		} else if slices.Contains(hungry, name) {
			cores *= 2
		}
		s := suite{variant: v, run: pattern("TestDrills") + "/" + pattern(name), tests: []test{{dir, "TestDrills/" + name}}, timeout: 30 * time.Minute}
		p.shared(job{step: step, what: name, cores: cores}, s, dir)
	}
	withRace := variant{tag: "alldrills", race: true}
	for _, name := range all {
		lane("race_drills", withRace, name, raceDrillCores)
		if slices.Contains(overloading, name) || slices.Contains(long, name) {
			lane("drills", variant{tag: "alldrills"}, name, drillCores)
		}
	}
	rest := suite{variant: withRace, run: pattern("TestDrills"), skip: pattern("TestDrills") + "/" + pattern(all...),
		flags: []string{"parallel=1"}, tests: []test{{drills, "TestDrills"}}, timeout: 30 * time.Minute}
	p.shared(job{step: "race_drills", what: "others", cores: raceDrillCores}, rest, drills)
}

// tagged runs the tests of the files that need a tag.
func (p *planner) tagged() {
	untagged := map[*file]bool{}
	for _, found := range p.find(plain) {
		for _, f := range found.files {
			untagged[f] = true
		}
	}
	for _, kind := range []struct{ step, tag string }{
		{"heavy", "heavy"}, {"known_issues", "knownissue"}, {"integration", "integration"}, {"browser", "browser"}, {"drills", "alldrills"},
	} {
		for _, found := range p.find(variant{tag: kind.tag}) {
			found.files = slices.DeleteFunc(found.files, func(f *file) bool { return untagged[f] })
			for _, f := range found.files {
				p.taggedFile(kind.step, kind.tag, f)
			}
		}
	}
}

func (p *planner) taggedFile(step, tag string, f *file) {
	j := job{step: step, what: f.path, cores: taggedCores}
	s := suite{variant: variant{tag: tag}, tests: f.tests, timeout: 10 * time.Minute}
	switch step {
	case "heavy":
		j.last = true
	case "known_issues":
		j.kind = known
		s.knownIssue = f.knownIssue
		if s.knownIssue == "" {
			s.knownIssue = f.path
		}
	case "integration", "browser":
		j.needs = []*job{p.install(step)}
	case "drills":
		s.tests = without(s.tests, "TestDrills")
	}
	if strings.HasPrefix(f.path, "sdk/node/") {
		j.holds = nodeOutput
	}
	if len(s.tests) > 0 { // otherwise it only helps other files
		s.run = pattern(namesOf(s.tests)...)
		p.shared(j, s, filepath.Dir(f.path))
	}
}

// Each script makes a network of its own, once it has built what it needs.
func (p *planner) reproductions() {
	scripts, err := filepath.Glob("internal/lab/bugs/testdata/*/run")
	p.err = errors.Join(p.err, err)
	for _, script := range scripts {
		name := filepath.Base(filepath.Dir(script))
		j := job{step: "reproductions", what: name, cores: taggedCores, online: true, needs: []*job{p.program(plain), p.install("reproductions")},
			command: []string{"env", "TOLLGATE=" + programOf(plain), "internal/lab/bugs/check", name}}
		text, err := os.ReadFile(script)
		p.err = errors.Join(p.err, err)
		j.readScript(string(text))
		p.add(j)
	}
}

var (
	knownLine = regexp.MustCompile(`(?m)^# Known issue: `)
	coresLine = regexp.MustCompile(`(?m)^# Cores: ([1-9][0-9]?)\b`)
)

// readScript takes what a reproduction says of itself.
func (j *job) readScript(text string) {
	if knownLine.MatchString(text) {
		j.kind = known
	}
	if asked := coresLine.FindStringSubmatch(text); asked != nil {
		j.cores, _ = strconv.Atoi(asked[1]) // the pattern admits only a number
	}
}
