package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	link     = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]+))?\)`)
	heading  = regexp.MustCompile(`(?m)^#+ (.*)$`)
	unlinked = regexp.MustCompile(`[^\w -]`) // what an anchor leaves out of its heading
	// A document may cut a test's name short, with an ellipsis.
	namedTest = regexp.MustCompile("`((?:Test|Fuzz)[A-Z]\\w+)(…?)`")
)

// sources returns the text of the repository's files with an ending, by path.
func sources(t *testing.T, ending string) map[string]string {
	texts := map[string]string{}
	noError(t, filepath.WalkDir("../..", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.Name() == "node_modules" || entry.Name() == ".git" && entry.IsDir():
			return filepath.SkipDir
		case strings.HasSuffix(path, ending):
			texts[path] = read(t, path)
		}
		return nil
	}))
	return texts
}

func TestDocumentsLinkToWhatExists(t *testing.T) {
	documents := sources(t, ".md")
	for path, text := range documents {
		for _, l := range link.FindAllStringSubmatch(text, -1) {
			target, anchor := path, l[2]
			if l[1] != "" {
				target = filepath.Join(filepath.Dir(path), l[1])
			}
			if _, err := os.Stat(target); err != nil || anchor != "" && !hasAnchor(documents[target], anchor) {
				t.Errorf("%s has a broken link: %s", path, l[0])
			}
		}
	}
}

func hasAnchor(document, anchor string) bool {
	for _, h := range heading.FindAllStringSubmatch(document, -1) {
		if strings.ReplaceAll(strings.ToLower(unlinked.ReplaceAllString(h[1], "")), " ", "-") == anchor {
			return true
		}
	}
	return false
}

func TestTheReadmeNamesEachKnownIssueThatHasATest(t *testing.T) {
	names := func(pattern, text string) (found []string) {
		for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
			found = append(found, match[1])
		}
		return found
	}
	var tested []string
	for _, text := range sources(t, "_test.go") {
		tested = append(tested, names(`(?m)^// Known issue: (\S+)$`, text)...)
	}
	scripts, _ := filepath.Glob("../../internal/lab/bugs/testdata/*/run")
	for _, path := range scripts {
		tested = append(tested, names(`(?m)^# Known issue: (\S+)$`, read(t, path))...)
	}
	_, section, _ := strings.Cut(read(t, "../../README.md"), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	listed := names(`\[([\w-]+)\]\(journal/bugs/`, section)
	slices.Sort(tested)
	slices.Sort(listed)
	if !slices.Equal(slices.Compact(tested), listed) {
		t.Errorf("the README lists %v, and the tests are of %v", listed, tested)
	}
}

func TestDocumentsNameTestsThatExist(t *testing.T) {
	var tests strings.Builder
	for _, text := range sources(t, "_test.go") {
		tests.WriteString(text)
	}
	for path, text := range sources(t, ".md") {
		for _, name := range namedTest.FindAllStringSubmatch(text, -1) {
			declaration := "func " + name[1]
			if name[2] == "" {
				declaration += "("
			}
			if !strings.Contains(tests.String(), declaration) {
				t.Errorf("%s names %s, which does not exist", path, name[0])
			}
		}
	}
}
