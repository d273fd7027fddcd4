package randtest

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"testing"

	"pgregory.net/rapid"

	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
)

var draw = flag.String("draw", "", "print a number from this source, and test nothing")

func init() { SeedRapid() }

func TestEachRunDrawsTheSameUnlessAskedForAnotherSeed(t *testing.T) {
	switch *draw {
	case "rand":
		fmt.Println(Uint64())
		return
	case "rapid":
		rapid.Check(t, func(t *rapid.T) { fmt.Println(rapid.Uint64().Draw(t, "n")) })
		return
	}
	shorttest.Skip(t)
	for _, source := range []string{"rand", "rapid"} {
		run := func(seed string) string {
			child := exec.Command(os.Args[0], "-test.run", t.Name(), "-draw", source)
			child.Env = append(os.Environ(), "RAPID_SEED=0", "TOLLGATE_TEST_SEED="+seed)
			output, err := child.Output()
			if err != nil {
				t.Fatalf("%v: %s", err, output)
			}
			return string(output)
		}
		if first, again, other := run(""), run(""), run("2"); first != again || first == other {
			t.Errorf("%s drew %q, then %q, and with another seed %q", source, first, again, other)
		}
	}
}
