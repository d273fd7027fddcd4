package archive

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"unsafe"
)

const sharedGroup = 4243

// asUser runs a function on a thread that ends with it. The user has a group of its own, and is in the shared one.
func asUser(user uintptr, use func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		group := new(uint32(sharedGroup))
		_, _, groups := syscall.RawSyscall(syscall.SYS_SETGROUPS, 1, uintptr(unsafe.Pointer(group)), 0)
		_, _, gid := syscall.RawSyscall(syscall.SYS_SETRESGID, user, user, user)
		_, _, uid := syscall.RawSyscall(syscall.SYS_SETRESUID, user, user, user)
		if errno := max(groups, gid, uid); errno != 0 {
			done <- errno
			return
		}
		done <- use()
	}()
	return <-done
}

func TestServersCanUseWhatAnyoneWritesFirstInAGroupsPlace(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can be several users")
	}
	const servers, operator = 4242, 4244
	for _, owner := range []int{servers, operator, 0} {
		for _, first := range []uintptr{servers, operator, 0} {
			for _, mode := range []os.FileMode{0o770, 0o770 | os.ModeSetgid} {
				dir := t.TempDir()
				root, err := os.OpenRoot(dir)
				if err := errors.Join(err, os.Chown(dir, owner, sharedGroup), os.Chmod(dir, mode)); err != nil {
					t.Fatal(err)
				}
				defer root.Close()
				folders := []string{serversFolder + "/origin", "replaced/cluster"}
				for i, user := range []uintptr{first, servers, operator, 0, servers} {
					err := asUser(user, func() (err error) {
						for _, folder := range folders {
							err = errors.Join(err, create(root, fmt.Sprint(folder, "/", i), strings.NewReader("text")))
							for earlier := range i {
								_, unread := root.ReadFile(fmt.Sprint(folder, "/", earlier))
								err = errors.Join(err, unread)
							}
						}
						return err
					})
					if err != nil {
						t.Errorf("in user %d's place, of mode %v, user %d wrote first. User %d fails: %v", owner, mode, first, user, err)
						break
					}
				}
			}
		}
	}
}

func TestServersOutsideTheGroupLetItsFoldersPassItOn(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can be several users")
	}
	const servers, readers = 4242, 4245
	dir := t.TempDir()
	root, err := os.OpenRoot(dir)
	if err := errors.Join(err, os.Chown(dir, servers, readers), os.Chmod(dir, 0o770|os.ModeSetgid)); err != nil {
		t.Fatal(err)
	}
	defer root.Close()
	for _, name := range []string{"logs/1", "logs/2"} {
		err := asUser(servers, func() error { return create(root, name, strings.NewReader("text")) })
		info, unread := root.Stat(name)
		if err := errors.Join(err, unread); err != nil {
			t.Fatal(err)
		}
		if group := idsOf(info).Gid; group != readers {
			t.Errorf("%s belongs to group %d", name, group)
		}
	}
}
