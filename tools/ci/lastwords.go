package main

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
)

const (
	// lastWordsBytes is so few because a service that cuts a long output keeps little of its end.
	lastWordsBytes = 1800
	leastPerTest   = 250
)

// lastWords says why each job failed, in the errors of its own tests. Each job has an equal share of the room.
func lastWords(failed []result) string {
	var all strings.Builder
	for _, r := range failed {
		room := lastWordsBytes / len(failed)
		reasons := r.reasons()
		each := max(room/len(reasons), leastPerTest)
		for i, reason := range reasons {
			if i > 0 && room < leastPerTest {
				fmt.Fprintf(&all, "and %d more in %s\n", len(reasons)-i, r.name())
				break
			}
			reason = clip(reason, each)
			room -= len(reason)
			all.WriteString(reason)
		}
	}
	return all.String()
}

// reasons has one for each test that failed by itself, and not only through a subtest, or else one for the job.
func (r result) reasons() (reasons []string) {
	if r.races != "" {
		reasons = append(reasons, r.name()+": "+r.races)
	}
	for _, o := range r.outcomes {
		if said := withoutChatter(o.pkg, o.output); o.failed() && said != "" {
			reasons = append(reasons, r.step+":"+o.pkg+":"+o.name+"\n"+said)
		}
	}
	if len(reasons) > 0 {
		return reasons
	}
	return []string{r.name() + ": " + r.failure + "\n" + withoutChatter("", strings.SplitAfter(r.evidence, "\n"))}
}

var (
	frame   = regexp.MustCompile(`^\s*(=== (RUN|PAUSE|CONT|NAME) |--- (PASS|FAIL|SKIP): )`)
	message = regexp.MustCompile(`^( +)([\w-]+\.go):(\d+): `)
	logCall = regexp.MustCompile(`\.Logf?\(`)
)

// withoutChatter drops what t.Log wrote. Go prints that just as it does an error, so only the source line tells them apart.
func withoutChatter(pkg string, output []string) string {
	var kept strings.Builder
	chatter := "" // the indentation of the further lines of a message that is being dropped
	for _, line := range output {
		if chatter != "" && strings.HasPrefix(line, chatter) {
			continue
		}
		chatter = ""
		if m := message.FindStringSubmatch(line); m != nil && logCall.MatchString(sourceLine(pkg, m[2], m[3])) {
			chatter = m[1] + "    "
		} else if words := strings.Fields(line); len(words) > 0 && !frame.MatchString(line) {
			fmt.Fprintln(&kept, " ", strings.Join(words, " "))
		}
	}
	return kept.String()
}

var pathsByName = sync.OnceValue(func() map[string][]string {
	paths := map[string][]string{}
	_ = filepath.WalkDir(".", func(path string, _ fs.DirEntry, _ error) error { // a file that is missed only leaves its chatter in
		if strings.HasSuffix(path, ".go") {
			paths[filepath.Base(path)] = append(paths[filepath.Base(path)], path)
		}
		return nil
	})
	return paths
})

// sourceLine looks in the package, and else in the only file of that name. It returns nothing if it cannot tell.
func sourceLine(pkg, name, number string) string {
	text, err := os.ReadFile(filepath.Join(pkg, name))
	if others := pathsByName()[name]; err != nil && len(others) == 1 {
		text, _ = os.ReadFile(others[0])
	}
	lines := strings.Split(string(text), "\n")
	if n, _ := strconv.Atoi(number); 0 < n && n <= len(lines) {
		return lines[n-1]
	}
	return ""
}

// clip keeps both ends of a text, and more of its start.
func clip(text string, most int) string {
	const gap = " [...] "
	if len(text) <= most {
		return text
	}
	end := most / 3
	return strings.ToValidUTF8(text[:most-end-len(gap)]+gap+text[len(text)-end:], "")
}
