// Command release builds what is published for one version, from the working tree:
//
//	go -C tools/release run . 2.0.0
//
// For each processor, dist/ then has a static program, a Debian package and a container image, and SHA256SUMS lists them all.
package main

import (
	"crypto/sha256"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"time"
)

// repository is the way there from this folder.
const repository = "../.."

var (
	processors = []string{"amd64", "arm64"}
	// Every file bears this date, so that the same source gives the same bytes.
	date = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	// A version must suit both Debian and an image's tag.
	goodVersion = regexp.MustCompile(`^\d+\.\d+\.\d+(-[0-9A-Za-z.]+)?$`)
)

func main() {
	log.SetFlags(0)
	if len(os.Args) != 2 || !goodVersion.MatchString(os.Args[1]) {
		log.Fatal("name one version, such as 2.0.0 or 2.0.0-rc.1")
	}
	if err := release(os.Args[1], filepath.Join(repository, "dist")); err != nil {
		log.Fatal(err)
	}
}

// A target is one version for one processor.
type target struct{ version, processor, dir string }

func (t target) program() string { return t.path("") }
func (t target) deb() string     { return t.path(".deb") }
func (t target) image() string   { return t.path(".image.tar") }

func (t target) path(suffix string) string {
	return filepath.Join(t.dir, fmt.Sprintf("tollgate_%s_%s%s", t.version, t.processor, suffix))
}

func release(version, dir string) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	var sums []byte
	for _, processor := range processors {
		t := target{version, processor, dir}
		for _, step := range []func() error{t.compile, t.writeDeb, t.writeImage} {
			if err := step(); err != nil {
				return fmt.Errorf("%s: %w", processor, err)
			}
		}
		for _, path := range []string{t.program(), t.deb(), t.image()} {
			contents, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			sums = fmt.Appendf(sums, "%x  %s\n", sha256.Sum256(contents), filepath.Base(path))
		}
	}
	return os.WriteFile(filepath.Join(dir, "SHA256SUMS"), sums, 0o644)
}

func (t target) compile() error {
	build := exec.Command("go", "build", "-tags", "release", "-trimpath", "-pgo", "cmd/tollgate/release.pgo", "-o", t.program(),
		"-ldflags", "-X github.com/tollgate-clearing/tollgate/internal/base/version.name="+t.version, "./cmd/tollgate")
	build.Dir = repository
	build.Env = append(os.Environ(), "CGO_ENABLED=0", "GOOS=linux", "GOARCH="+t.processor)
	build.Stderr = os.Stderr
	return build.Run()
}
