package main

import (
	"bufio"
	"debug/elf"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/validate"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func run(t *testing.T, dir string, words ...string) string {
	t.Helper()
	command := exec.Command(words[0], words[1:]...)
	command.Dir = dir
	out, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v\n%s", words, err, out)
	}
	return string(out)
}

func wantMatch(t *testing.T, got, pattern string) {
	t.Helper()
	if !regexp.MustCompile(pattern).MatchString(got) {
		t.Errorf("got %q, want %s", got, pattern)
	}
}

func TestARelease(t *testing.T) {
	dist := t.TempDir()
	if err := release("2.0.0-test", dist); err != nil {
		t.Fatal(err)
	}
	own := target{"2.0.0-test", runtime.GOARCH, dist}

	t.Run("the checksums cover every file", func(t *testing.T) {
		if checked := strings.Count(run(t, dist, "sha256sum", "--check", "--strict", "SHA256SUMS"), ": OK"); checked != len(must(os.ReadDir(dist)))-1 {
			t.Errorf("%d files are checked", checked)
		}
	})

	t.Run("each program is static and knows its version", func(t *testing.T) {
		for processor, emulator := range map[string]string{"amd64": "qemu-x86_64-static", "arm64": "qemu-aarch64-static"} {
			program := target{own.version, processor, dist}.program()
			if must(elf.Open(program)).Section(".interp") != nil {
				t.Errorf("%s needs a loader", program)
			}
			words := []string{emulator, program, "version"}
			if processor == own.processor {
				words = words[1:]
			}
			wantMatch(t, run(t, dist, words...), `^tollgate 2\.0\.0-test,`)
		}
	})

	t.Run("the package installs and its unit verifies", func(t *testing.T) {
		root := t.TempDir()
		run(t, root, "mkdir", "-p", "etc", "var/lib/dpkg", "usr/lib/systemd")
		run(t, root, "cp", "-r", "/lib/systemd/system", "usr/lib/systemd")
		run(t, root, "install", "-D", "/bin/true", "bin/kill")
		run(t, root, "install", "-D", "/bin/true", "usr/bin/install") // of coreutils, which every Debian has
		run(t, root, "dpkg", "--root", root, "--force-script-chrootless", "--force-depends", "--force-not-root", "--log", "/dev/null", "--install", own.deb())
		wantMatch(t, run(t, root, "cat", "etc/passwd"), `(?m)^tollgate:`)
		wantMatch(t, run(t, root, "usr/bin/tollgate", "version"), `^tollgate 2\.0\.0-test,`)
		wantMatch(t, run(t, root, "systemd-analyze", "verify", "--root", root, "tollgate@1.service"), `^$`)
	})

	t.Run("the image's program runs a cluster, and the packed client pays", func(t *testing.T) {
		program, dir := unpackImage(t, own), t.TempDir()
		t.Setenv("HOME", dir)
		t.Setenv("XDG_CONFIG_HOME", dir)
		startCluster(t, dir, program)
		run(t, dir, program, "enrol", "1.1")
		run(t, dir, program, "account", "open", "7", "--owner", "1", "--currency", "EUR", "--balance", "10.00")
		run(t, dir, program, "account", "open", "8", "--owner", "2", "--currency", "EUR")
		door := regexp.MustCompile(`door: (\S+)`).FindStringSubmatch(run(t, dir, "cat", "tollgate-cluster/cluster.yaml"))[1]
		wantMatch(t, run(t, installPackedClient(t), "node", "pay.mjs", door, filepath.Join(dir, "tollgate-cluster/terminals/1.1")), `^COMMITTED`)
		wantMatch(t, run(t, dir, program, "account", "show", "8"), `2\.50`)
	})
}

// unpackImage returns the program that a container would start.
func unpackImage(t *testing.T, built target) string {
	image, root := must(tarball.ImageFromPath(built.image(), nil)), t.TempDir()
	if err := validate.Image(image); err != nil {
		t.Fatal(err)
	}
	unpack := exec.Command("tar", "-x", "--no-same-owner", "-C", root)
	unpack.Stdin = mutate.Extract(image)
	must(unpack.Output())
	wantMatch(t, run(t, root, "cat", "etc/ssl/certs/ca-certificates.crt"), `^-----BEGIN CERTIFICATE`)
	return filepath.Join(root, must(image.ConfigFile()).Config.Entrypoint[0])
}

func startCluster(t *testing.T, dir, program string) {
	up := exec.Command(program, "up", "--shards", "2", "--port", "0")
	up.Dir = dir
	out := must(up.StdoutPipe())
	up.Stderr = up.Stdout
	if err := up.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = up.Process.Signal(os.Interrupt)
		_ = up.Wait()
	})
	for lines := bufio.NewScanner(out); lines.Scan(); {
		t.Log(lines.Text())
		if strings.Contains(lines.Text(), "Ctrl-C") {
			go io.Copy(io.Discard, out)
			return
		}
	}
	t.Fatal("the cluster did not start")
}

// npmEnvironment is read before a test changes its home, where npm's settings are.
var npmEnvironment = append([]string{"env"}, "HOME="+os.Getenv("HOME"), "npm")

// installPackedClient returns a project that has installed what `npm pack` makes.
func installPackedClient(t *testing.T) string {
	project := t.TempDir()
	run(t, filepath.Join(repository, "sdk/node"), append(npmEnvironment, "pack", "--pack-destination", project)...)
	run(t, project, append(npmEnvironment, "install", "--prefix", ".", "--ignore-scripts", "--no-audit", must(filepath.Glob(project + "/*.tgz"))[0])...)
	run(t, ".", "cp", "testdata/pay.mjs", project)
	return project
}

// The URL is the real one, which git is told to find in a copy of the working tree.
func TestGoInstallGivesAProgramThatKnowsItsVersion(t *testing.T) {
	const module = "github.com/tollgate-clearing/tollgate"
	origin, bin := t.TempDir(), t.TempDir()
	git := []string{"git", "--git-dir", origin, "--work-tree", ".", "-c", "user.name=test", "-c", "user.email=test@example.com"}
	run(t, origin, "git", "init", "--bare")
	run(t, repository, append(git, "add", "--all")...)
	run(t, repository, append(git, "commit", "--message", "The working tree")...)
	commit := run(t, origin, "git", "rev-parse", "HEAD")[:12]
	run(t, bin, "env", "GOBIN="+bin, "GOPRIVATE="+module, "CGO_ENABLED=0", "GIT_ALLOW_PROTOCOL=file",
		"GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=url.file://"+origin+".insteadOf", "GIT_CONFIG_VALUE_0=https://"+module,
		"go", "install", "-trimpath", "-tags", "release", module+"/cmd/tollgate@"+commit)
	wantMatch(t, run(t, bin, "./tollgate", "version"), `^tollgate v0\.0\.0-\d+-`+commit+`,`)
}
