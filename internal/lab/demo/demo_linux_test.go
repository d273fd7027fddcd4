package demo

import (
	"bufio"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// TestDemo does as a newcomer would: it reads the story, tries every command, and presses Ctrl-C.
func TestDemo(t *testing.T) {
	binary, scratch := localtest.Binary(t), t.TempDir()
	t.Setenv("TOLLGATE_CONFIG", filepath.Join(t.TempDir(), "contexts.json"))
	t.Setenv("TMPDIR", scratch)
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	cmd := exec.Command(binary, "demo")
	cmd.Args[0] = "tollgate"
	cmd.Stdout = writer
	cmd.Stderr = writer
	demo, err := localcluster.Spawn(cmd)
	if err != nil {
		t.Fatal(err)
	}
	defer demo.Kill()
	writer.Close()

	var story strings.Builder
	tried := 0
	for lines := bufio.NewScanner(reader); lines.Scan() && !strings.HasPrefix(lines.Text(), "Ctrl-C"); {
		t.Log(lines.Text())
		story.WriteString(lines.Text())
		if arguments, ok := strings.CutPrefix(lines.Text(), "  tollgate "); ok {
			tried++
			output, err := exec.Command(binary, strings.Fields(arguments)...).CombinedOutput()
			t.Logf("%s", output)
			if err != nil {
				t.Error(err)
			}
		}
	}
	for _, told := range []string{"Alice has €75.00, the shop €120.00 and the courier €105.00", "Both servers and the shop say",
		"€40.00 is held", "Alice has €75.00 again", "stale_token", "The first is still committed", "violations 0"} {
		if !strings.Contains(story.String(), told) {
			t.Errorf("the story never said %q", told)
		}
	}
	if tried == 0 || len(processesNaming(scratch)) < shards*replicas {
		t.Fatal("the demo did not stay up with commands to try")
	}

	if err := errors.Join(cmd.Process.Signal(os.Interrupt), demo.Wait()); err != nil {
		t.Error(err)
	}
	if left := processesNaming(scratch); len(left) > 0 {
		t.Errorf("processes were left behind: %q", left)
	}
	if left, _ := os.ReadDir(scratch); len(left) > 0 {
		t.Errorf("files were left behind: %v", left)
	}
}

// processesNaming returns the command lines that mention a folder.
func processesNaming(folder string) (found []string) {
	paths, _ := filepath.Glob("/proc/*/cmdline")
	for _, path := range paths {
		if line, _ := os.ReadFile(path); strings.Contains(string(line), folder) {
			found = append(found, string(line))
		}
	}
	return found
}
