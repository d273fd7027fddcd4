package main

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// never is the wait that tollgate bench records for a payment that did not commit.
const never = 4294967.295

// formatNumber keeps three decimals under 1, two under 10 and none above, and separates thousands.
func formatNumber(n float64) string {
	if n == never {
		return "infinite"
	}
	if n < 1 {
		return strconv.FormatFloat(math.Round(n*1000)/1000, 'f', -1, 64)
	}
	if n < 10 {
		return strconv.FormatFloat(math.Round(n*100)/100, 'f', -1, 64)
	}
	digits := strconv.FormatFloat(n, 'f', 0, 64)
	for i := len(digits) - 3; i > 0; i -= 3 {
		digits = digits[:i] + "," + digits[i:]
	}
	return digits
}

// Range gives the least and the greatest value of key.
func (rs runs) Range(key string) (string, error) {
	values, err := rs.sorted(key)
	if err != nil {
		return "", err
	}
	least, greatest := formatNumber(values[0]), formatNumber(values[len(values)-1])
	if least == greatest {
		return least, nil
	}
	return least + " to " + greatest, nil
}

// Wait is Range for a wait, with its unit. Runs in which it never ended are counted apart.
func (rs runs) Wait(key string) (string, error) {
	ended := slices.DeleteFunc(slices.Clone(rs.List), func(r record) bool { return r[key] == never })
	if len(ended) == 0 {
		return "endless", nil
	}
	span, err := runs{rs.File, ended}.Range(key)
	if endless := len(rs.List) - len(ended); endless > 0 {
		return fmt.Sprintf("%s ms, but endless in %d of %d runs", span, endless, len(rs.List)), err
	}
	return span + " ms", err
}

// Count is Range for a number of things, with their noun, which is given in the singular.
func (rs runs) Count(key, noun string) (string, error) {
	span, err := rs.Range(key)
	switch span {
	case "0":
		return "no " + noun, err
	case "1":
		return "one " + noun, err
	}
	return span + " " + noun + "s", err
}

// Meets says how many of the runs meet a target, which is a list of conditions.
func (rs runs) Meets(target ...string) (string, error) {
	met, err := rs.matching(target)
	switch len(met) {
	case len(rs.List):
		return "Met", err
	case 0:
		return "**Missed**", err
	}
	return fmt.Sprintf("**Met in %d of %d**", len(met), len(rs.List)), err
}

// Missed names the targets that any of these runs of a drill reported as missed.
func (rs runs) Missed() string {
	var names []string
	for _, r := range rs.List {
		missed, _ := r["missed"].([]any)
		for _, sentence := range missed {
			name, _, _ := strings.Cut(sentence.(string), " ")
			names = append(names, "`"+name+"`")
		}
	}
	if len(names) == 0 {
		return "None"
	}
	slices.Sort(names)
	return strings.Join(slices.Compact(names), ", ")
}

// Heading is the title of the section of results/runs.md that lists these runs.
func (rs runs) Heading() string {
	return strings.TrimSpace(fmt.Sprint(rs.File, " ", rs.List[0]["group"]))
}

// Source counts the runs, links to them from a page in docs, and names their commits.
func (rs runs) Source() string {
	count := fmt.Sprintf("%d runs", len(rs.List))
	if len(rs.List) == 1 {
		count = "1 run"
	}
	var commits []string
	for _, r := range rs.List {
		commit := fmt.Sprintf("`%s`", r["commit"])
		if !slices.Contains(commits, commit) {
			commits = append(commits, commit)
		}
	}
	anchor := strings.ReplaceAll(rs.Heading(), " ", "-")
	return fmt.Sprintf("[%s](results/runs.md#%s) at %s", count, anchor, strings.Join(commits, " and "))
}

// Table has a row for each run, and a column for each of the keys that any of them has.
func (rs runs) Table(keys ...string) string {
	keys = slices.DeleteFunc(keys, func(key string) bool {
		return !slices.ContainsFunc(rs.List, func(r record) bool { return r[key] != nil })
	})
	lines := []string{"| " + strings.Join(keys, " | ") + " |", strings.Repeat("|---", len(keys)) + "|"}
	for _, r := range rs.List {
		var cells []string
		for _, key := range keys {
			cells = append(cells, r.cell(key))
		}
		lines = append(lines, "| "+strings.Join(cells, " | ")+" |")
	}
	return strings.Join(lines, "\n")
}

func (r record) cell(key string) string {
	switch value := r[key].(type) {
	case nil:
		return ""
	case float64:
		return formatNumber(value)
	case []any: // the one list that tables show is a drill's "missed"
		return runs{List: []record{r}}.Missed()
	default:
		return fmt.Sprint(value)
	}
}
