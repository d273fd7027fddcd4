package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func TestTutorial(t *testing.T) { playDocument(t, "../../docs/tutorial.md") }

// Each recipe is played on a cluster of its own, after the commands at the top of the page.
func TestRecipes(t *testing.T) {
	sections := strings.Split(read(t, "../../docs/recipes.md"), "\n## ")
	for _, recipe := range sections[1:] {
		title, _, _ := strings.Cut(recipe, "\n")
		t.Run(title, func(t *testing.T) {
			playSteps(t, append(stepsIn(t, sections[0]), stepsIn(t, recipe)...))
		})
	}
}

var (
	codeBlock = regexp.MustCompile("(?ms)^```(console|sh|bash)\n(.*?)^```")
	// These are what is running now, or has been done before it.
	alreadyDone = regexp.MustCompile(`^(go test|go install|git clone|cd tollgate$|\.ci/run)`)
	staysUp     = regexp.MustCompile(`^tollgate (up|demo)\b`)
)

func documentSteps(t *testing.T, path string) []step { return stepsIn(t, read(t, path)) }

// stepsIn returns the commands in a document's blocks. A console block
// shows their output; in a shell block they need only succeed.
func stepsIn(t *testing.T, document string) (steps []step) {
	for _, block := range codeBlock.FindAllStringSubmatch(document, -1) {
		if block[1] == "console" {
			steps = append(steps, parseSteps(block[2])...)
			continue
		}
		for line := range strings.Lines(strings.ReplaceAll(block[2], "\\\n", "")) {
			if command, _, _ := strings.Cut(" "+line, " #"); strings.TrimSpace(command) != "" {
				steps = append(steps, step{strings.TrimSpace(command), []string{"..."}})
			}
		}
	}
	if len(steps) == 0 {
		t.Fatal("the document has no commands")
	}
	return steps
}

func playDocument(t *testing.T, path string) { playSteps(t, documentSteps(t, path)) }

// playSteps runs a document's commands as a reader would, but on free ports.
func playSteps(t *testing.T, steps []step) {
	const firstDoor = "127.0.0.1:7100"
	sh, door, stop := newShell(t), firstDoor, func() {}
	workloads, err := filepath.Abs("../../workloads")
	noError(t, err)
	noError(t, os.Symlink(workloads, filepath.Join(sh.dir, "workloads")))

	for _, s := range steps {
		s.command = strings.NewReplacer("go run ./cmd/tollgate", "tollgate", firstDoor, door).Replace(s.command)
		switch {
		case alreadyDone.MatchString(s.command):
		case staysUp.MatchString(s.command) && !strings.Contains(s.command, "--exit"):
			stop()
			stop = sh.leaveRunning(s)
			if config, err := clusterfile.Load(filepath.Join(sh.dir, "tollgate-cluster", clusterfile.FileName)); err == nil {
				door = config.Server(1).Door
			}
		default:
			sh.run(s)
		}
	}
}

// leaveRunning starts a cluster as if in a second window, and waits until it says how to stop it.
func (sh *shell) leaveRunning(s step) (stop func()) {
	if strings.HasPrefix(s.command, "tollgate up") {
		s.command += " --port 0"
	}
	_, out, stop := sh.start("exec " + s.command)
	var got []string
	for out.Scan() {
		got = append(got, out.Text())
		if strings.Contains(out.Text(), "Ctrl-C") {
			sh.compare(s, got)
			return stop
		}
	}
	sh.t.Fatalf("$ %s\ndid not stay up:\n%s", s.command, strings.Join(got, "\n"))
	return nil
}

func TestEveryCallAndCodeIsDocumented(t *testing.T) {
	var names []string
	for number, name := range pb.Code_name {
		if number != 0 {
			names = append(names, strings.ToLower(strings.TrimPrefix(name, "CODE_")))
		}
	}
	for _, method := range append(pb.Clearing_ServiceDesc.Methods, pb.Operator_ServiceDesc.Methods...) {
		names = append(names, method.MethodName)
	}
	document := read(t, "../../docs/api.md")
	for _, name := range names {
		if !strings.Contains(document, "`"+name+"`") {
			t.Errorf("docs/api.md leaves out %s", name)
		}
	}
}
