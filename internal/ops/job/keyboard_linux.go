package job

import (
	"os"
	"os/signal"
	"runtime"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A shell with job control takes the terminal, and gives it back by the number of the group that had it. The holder's group has no number
// within a namespace. So a job that has the terminal to itself gets a group there, which the first process leads, and that group has the terminal.
// The supervisor joins it to hear its signals, and the holder repeats each to its own group. So both act as the one group that they would have been.

var (
	endingSignals   = []os.Signal{syscall.SIGINT, syscall.SIGQUIT, syscall.SIGHUP, syscall.SIGTERM}
	stoppingSignals = []os.Signal{syscall.SIGTSTP, syscall.SIGTTIN, syscall.SIGTTOU}
)

// foreground returns the group that has the terminal of a file, or 0.
func foreground(file int) int {
	group, _ := unix.IoctlGetUint32(file, unix.TIOCGPGRP) // it may be no terminal
	return int(group)
}

// hasKeyboard reports whether this process is in the foreground, and in no pipeline, whose other commands might want the terminal too.
func hasKeyboard() bool {
	own := unix.Getpgrp()
	return own != 0 && foreground(unix.Stdin) == own && foreground(unix.Stdout) == own
}

// whileBlocked holds a signal back from one thread, on which it runs a function.
func whileBlocked(s syscall.Signal, do func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var set, old unix.Sigset_t
	set.Val[0] = 1 << (s - 1)
	_ = unix.PthreadSigmask(unix.SIG_BLOCK, &set, &old) // only a wrong argument fails
	do()
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, &old, nil)
}

func giveKeyboard(to int) {
	whileBlocked(syscall.SIGTTOU, func() { _ = unix.IoctlSetPointerInt(unix.Stdin, unix.TIOCSPGRP, to) }) // the terminal or the group may have gone
}

// returnKeyboard follows the end of the job. The user's shell may have taken the terminal meanwhile, and then keeps it.
func returnKeyboard(to int) {
	if group := foreground(unix.Stdin); group != 0 && (group == unix.Getpgrp() || unix.Kill(-group, 0) == unix.ESRCH) {
		giveKeyboard(to)
	}
}

// outliveSignals is for the first process, which leads the job's group. The command inherits those that are ignored, as under nohup.
func outliveSignals() {
	for _, s := range endingSignals {
		if !signal.Ignored(s) {
			signal.Notify(make(chan os.Signal, 1), s)
		}
	}
}

// lendKeyboard is for the supervisor. end returns once every signal that it has heard has been told, and the terminal is back.
func lendKeyboard(job int, tell func(report)) (end func()) {
	all, holders := slices.Concat(endingSignals, stoppingSignals), unix.Getpgrp()
	heard, told := make(chan os.Signal, len(all)), make(chan struct{})
	signal.Notify(heard, all...)
	signal.Notify(make(chan os.Signal, 1), all...) // so that none ends it after that
	go func() {
		defer close(told)
		for s := range heard {
			tell(report{Signal: s.(syscall.Signal), Group: job})
		}
	}()
	_ = unix.Setpgid(0, job) // if the first process has gone, the command will not start
	if foreground(unix.Stdin) == holders {
		giveKeyboard(job)
	}
	return func() {
		signal.Stop(heard)
		close(heard)
		<-told
		returnKeyboard(holders)
	}
}

// repeatSignal is for the holder. If the signal stops it, it resumes the job once it runs again itself.
func repeatSignal(s syscall.Signal, job int) {
	if !slices.Contains(stoppingSignals, os.Signal(s)) {
		_ = unix.Kill(0, s) // it may always signal itself
		return
	}
	own, had := unix.Getpgrp(), foreground(unix.Stdin)
	if s == syscall.SIGTSTP || had != own && had != job { // or else the job only wants the terminal, and may have it
		// This thread's own copy stops it before it goes on. Whichever copy comes second is dropped when the process is resumed.
		whileBlocked(s, func() {
			_ = unix.Tgkill(unix.Getpid(), unix.Gettid(), s)
			_ = unix.Kill(0, s)
		})
	}
	switch foreground(unix.Stdin) {
	case own:
		giveKeyboard(job)
	case job:
	default: // A group that no shell could resume is never stopped, so its job may ask again and again.
		time.Sleep(100 * time.Millisecond)
	}
	_ = unix.Kill(-job, syscall.SIGCONT) // it may have ended
}

// takeKeyboardBack is for a holder whose supervisor may have died, or given the terminal back while the holder was stopped.
func takeKeyboardBack() { returnKeyboard(unix.Getpgrp()) }
