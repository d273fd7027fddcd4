package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// An outsideRun is a line of outside.jsonl. A promise that it has no cases of was not checked.
type outsideRun struct {
	Commit    string         `json:"commit"`
	Arguments string         `json:"arguments"`
	Attempts  int            `json:"attempts"`
	Faults    int            `json:"faults"`
	Verdict   string         `json:"verdict"`
	Cases     map[string]int `json:"cases"`
	Broken    map[string]int `json:"broken"`
}

var (
	argumentsLine = regexp.MustCompile(`(?m)^Arguments: ?(.*)$`)
	seedLine      = regexp.MustCompile(`(?m)^Seed \d+: (\d+) attempts and pushes, (\d+) episodes`)
	promiseLine   = regexp.MustCompile(`(?m)^(P\d+) +(?:held|BROKEN (\d+) of) (\d+)`)
	lastLine      = regexp.MustCompile(`(?m)^(\d+ held, \d+ broken, \d+ not checked)\.$`)
)

// parseOutside reads what internal/lab/outside/run printed.
func parseOutside(commit, log string) (outsideRun, error) {
	arguments, seed, last := argumentsLine.FindStringSubmatch(log), seedLine.FindStringSubmatch(log), lastLine.FindStringSubmatch(log)
	if arguments == nil || seed == nil || last == nil {
		return outsideRun{}, errors.New("it is not the whole output of a run of the outside check")
	}
	number := func(digits string) int {
		n, _ := strconv.Atoi(digits) // the patterns admit only digits
		return n
	}
	run := outsideRun{commit, arguments[1], number(seed[1]), number(seed[2]), last[1], map[string]int{}, map[string]int{}}
	var broken []string
	for _, line := range promiseLine.FindAllStringSubmatch(log, -1) {
		run.Cases[line[1]] = number(line[3])
		if line[2] != "" {
			run.Broken[line[1]] = number(line[2])
			broken = append(broken, line[1])
		}
	}
	if len(broken) > 0 {
		run.Verdict += ". **Broken: " + strings.Join(broken, ", ") + "**"
	}
	return run, nil
}

// recordOutside appends the runs in some logs to outside.jsonl, but for those that it has already.
func recordOutside(docs, commit string, logs []string) error {
	path := filepath.Join(docs, "results", "outside.jsonl")
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	for _, name := range logs {
		log, err := os.ReadFile(name)
		if err != nil {
			return err
		}
		run, err := parseOutside(commit, string(log))
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		line, err := json.Marshal(run)
		if err != nil {
			return err
		}
		if !strings.Contains(string(text), string(line)) {
			text = append(append(text, line...), '\n')
		}
	}
	return os.WriteFile(path, text, 0o644)
}

// Judged sums up a promise over every run of the last commit whose runs had cases of it.
func (rs runs) Judged(promise string) string {
	count := func(r record, key string) float64 {
		byPromise, _ := r[key].(map[string]any)
		n, _ := byPromise[promise].(float64)
		return n
	}
	rs.List = slices.DeleteFunc(slices.Clone(rs.List), func(r record) bool { return count(r, "cases") == 0 })
	if len(rs.List) == 0 {
		return "Not checked"
	}
	rs = rs.Newest()
	var cases, broken float64
	for _, r := range rs.List {
		cases += count(r, "cases")
		broken += count(r, "broken")
	}
	if broken > 0 {
		return fmt.Sprintf("**Broken** in %s of %s cases: %s", formatNumber(broken), formatNumber(cases), rs.Source())
	}
	return fmt.Sprintf("Held in %s: %s", formatNumber(cases), rs.Source())
}

// A section is one table of the list of promises.
type section struct {
	Title    string
	Promises []promise
}

type promise struct {
	Name, Text string
	Issues     string // links to the known issues that break it
}

// breaks says which promises each known issue breaks. One that the README no longer lists is ignored.
var breaks = map[string]string{
	"acquire-all-deadlocks-at-the-limit-of-claims":  "P363 P14",
	"all-disks-go-back":                             "P4 P11 P20 P21",
	"audit-takes-half-a-core-for-each-replica":      "P461",
	"barred-waiter-still-ends-the-holders-job":      "P243 P568 P242",
	"blackout-drops-a-reconnecting-crowd":           "P639 P236 P15",
	"burst-makes-answers-late":                      "P9",
	"busy-feed-never-reaches-its-end":               "P143 P49 P367",
	"clock-step-kills-a-live-holder":                "P118 P242 P364",
	"dead-waiter-keeps-a-lock-for-an-outage":        "P13 P16 P92 P96 P117",
	"disks-alone-cannot-be-salvaged":                "P474 P476",
	"door-that-missed-a-migration-never-joins":      "P22",
	"drawn-hold-stays-lost-though-listed":           "P891",
	"ending-a-reservation-stalls-its-shard":         "P105 P117 P16",
	"failed-write-stops-a-replica-for-good":         "P414 P22",
	"feed-crawls-from-a-distant-archive":            "P47 P55",
	"fenced-batch-loses-its-own-lease":              "P242 P364 P358",
	"floods-fail-honest-payments":                   "P105",
	"follower-of-a-hot-account-falls-behind":        "P654",
	"followers-of-one-feed-stall-a-door":            "P105 P9 P216",
	"full-shared-line-stays-full":                   "P117",
	"gaps-between-accounts-stall-a-shard":           "P105 P264 P117",
	"generation-given-twice":                        "P11 P112 P484",
	"hung-bundle-stops-a-door":                      "P9",
	"lost-site-during-a-move-stops-the-shard":       "P808 P682",
	"machine-restored-with-its-memory":              "P4 P21",
	"majority-needs-its-witnesses":                  "P7 P117",
	"move-leaves-a-replica-short":                   "P4 P147",
	"paused-voter-on-many-shards-commits-nothing":   "P133",
	"moved-servers-old-machine-rejoins":             "P443",
	"near-process-starves-a-far-ones-acquire":       "P14",
	"old-cluster-still-serves":                      "P4 P10 P11 P19 P473",
	"old-disks-revive-a-moved-seat":                 "P4 P20",
	"one-clock-behind-moves-deadlines":              "P7 P64 P118",
	"openings-at-once-stall-a-shard":                "P7 P266 P117",
	"order-outlasts-its-time-after-an-outage":       "P141",
	"plain-calls-lose-their-wait-for-credit":        "P9",
	"reads-wait-for-slow-witnesses":                 "P230",
	"repair-loses-what-waiting-keeps":               "P4 P167",
	"replayed-order-shuts-out-its-successor":        "P111 P141",
	"restore-forgets-answers":                       "P1 P10 P24",
	"resumed-door-repeats-a-refused-call":           "P23",
	"resumed-leader-and-blank-witness-stop-a-shard": "P22",
	"settled-totals-outgrow-a-backup":               "P108 P22",
	"settlement-of-many-members-times-out":          "P564 P367",
	"settling-many-positions-stalls-a-shard":        "P309 P7",
	"slow-disks-shut-a-readers-window":              "P230",
	"slow-door-reconnect-storm":                     "P105",
	"slow-voter-holds-up-a-whole-batch":             "P361 P117",
	"snapshot-outlasts-a-deadline":                  "P7",
	"resumed-leader-outlasts-a-deadline":            "P7",
	"snapshot-overwrites-a-true-disk":               "P4 P20",
	"voter-that-slows-is-refused":                   "P133",
	"vouch-is-believed":                             "P4 P20",
	"waiters-dropped-while-all-doors-are-down":      "P236 P14 P96",
	"waiting-jobs-lock-their-terminal-out":          "P571 P22 P14 P96",
	"witnesses-lag-100-ms":                          "P4 P21",
	"wrong-clock-moves-the-day":                     "P118 P136",
}

var (
	knownIssue = regexp.MustCompile(`\[([\w-]+)\]\(journal/bugs/`)
	// A promise's note in italics is about the documents of the commit at which the list was made.
	listedPromise = regexp.MustCompile(`^\| (P\d+) \| (.*?)(?: \*[^|]*\*)? \| `)
)

// readPromises returns the list of promises, with the README's known issues.
func readPromises(docs string) ([]section, error) {
	list, listErr := os.ReadFile(filepath.Join(docs, "../internal/lab/outside/PROMISES.md"))
	readme, readmeErr := os.ReadFile(filepath.Join(docs, "../README.md"))
	if err := errors.Join(listErr, readmeErr); err != nil {
		return nil, err
	}
	issues := map[string][]string{}
	for _, match := range knownIssue.FindAllStringSubmatch(string(readme), -1) {
		name := match[1]
		if breaks[name] == "" {
			return nil, fmt.Errorf("say in tools/results/outside.go which promises the known issue %s breaks", name)
		}
		for p := range strings.FieldsSeq(breaks[name]) {
			issues[p] = append(issues[p], fmt.Sprintf("[%s](../../journal/bugs/%[1]s.md)", name))
		}
	}
	var sections []section
	for line := range strings.SplitSeq(string(list), "\n") {
		if title, found := strings.CutPrefix(line, "## "); found {
			sections = append(sections, section{Title: title})
		} else if row := listedPromise.FindStringSubmatch(line); row != nil {
			last := &sections[len(sections)-1]
			last.Promises = append(last.Promises, promise{row[1], row[2], strings.Join(issues[row[1]], ", ")})
		}
	}
	return sections, nil
}
