package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"unicode"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestAShellUnderALockGivesTheTerminalBack(t *testing.T) {
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Enrol(t, c, "1.1")
	needNamespaces(t)
	sh := newShell(t, "TOLLGATE_CLUSTER="+c.Dir, "HISTFILE=", "JOB=bash --norc -ic 'sleep 0; true'; echo >back; read line; echo $line >typed")
	_, keyboard := logIn(t, sh)
	fmt.Fprintln(keyboard, `tollgate lock --as 1.1 job --ttl 1m -- sh -c "$JOB"; touch ended`)
	sh.play("$ eventually 'test -s back'")
	fmt.Fprintln(keyboard, "hello")
	sh.play("$ eventually 'test -e ended' && cat typed\nhello")
}

func TestAJobWithAGroupOfItsOwnSharesTheTerminalWithItsCaller(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Enrol(t, c, "1.1")
	needNamespaces(t)
	const reads, sleeps = `sh -c "echo >started; read line; echo \$line >result"`, `sh -c "echo >started; exec sleep 300"`
	// Each of the keys is typed once the file before it is there.
	for name, test := range map[string]struct {
		line string
		keys []string
		want string
	}{
		"a shell's status":     {`$LOCK dash -ic 'exit 7'; echo $? >result`, nil, "7"},
		"a shell in two locks": {`$LOCK tollgate lock inner -- dash -ic 'exit 7'; echo $? >result`, nil, "7"},
		"its caller reads next": {`sh -c '$LOCK true; echo >after; read line; echo $line >result'`,
			[]string{"after", "hello\n"}, "hello"},
		"its caller reads after a killed shell": {`sh -c '$LOCK bash --norc -ic "kill -KILL \$\$"; echo >after; read line; echo $line >result'`,
			[]string{"after", "hello\n"}, "hello"},
		"its caller is interrupted too": {`sh -c 'trap "echo interrupted >result" INT; $LOCK ` + sleeps + `'`,
			[]string{"started", "\x03"}, "interrupted"},
		"its caller is stopped and resumed too": {`sh -c '$LOCK ` + reads + `; true'; echo >stopped`,
			[]string{"started", "\x1a", "stopped", "fg\nhello\n"}, "hello"},
		"it reads after a time in the background": {`$LOCK sh -c 'echo >started; until test -e go; do sleep 0.05; done; read line; echo $line >result'; echo >stopped`,
			[]string{"started", "\x1a", "stopped", "bg; echo >back\n", "back", "(sleep 0.5; echo >go) & fg %1\n", "go", "hello\n"}, "hello"},
		"nothing could resume it": {`exec $LOCK ` + reads,
			[]string{"started", "\x1a", "started", "hello\n"}, "hello"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lock := "tollgate lock --as 1.1 " + strings.Join(strings.FieldsFunc(name, func(r rune) bool { return !unicode.IsLetter(r) }), "-") + " --ttl 1m --"
			sh := newShell(t, "TOLLGATE_CLUSTER="+c.Dir, "HISTFILE=", "LOCK="+lock)
			_, keyboard := logIn(t, sh)
			fmt.Fprintln(keyboard, test.line)
			for step := range slices.Chunk(test.keys, 2) {
				sh.play("$ eventually 'test -s " + step[0] + "'")
				fmt.Fprint(keyboard, step[1])
			}
			sh.play("$ eventually 'test -s result' && cat result\n" + test.want)
		})
	}
}
