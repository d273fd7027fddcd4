//go:build !linux

package job

import (
	"errors"
	"os"
	"syscall"
	"time"
)

// There is never a namespace here.
type namespace struct{}

func (*supervisor) newNamespace() (*namespace, error) {
	return nil, noNamespace(errors.New("only Linux has them"))
}

// So no job has a group of its own.
func hasKeyboard() bool                { return false }
func repeatSignal(syscall.Signal, int) {}
func takeKeyboardBack()                {}

func (*namespace) dieAt(time.Duration)        {}
func (*namespace) start(Command) (int, error) { return 0, errors.ErrUnsupported }
func (*namespace) hear() (report, error)      { return report{}, errors.ErrUnsupported }
func (*namespace) end()                       {}
func beFirst(*os.File) error                  { return errors.ErrUnsupported }
