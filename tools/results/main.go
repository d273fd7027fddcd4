// Results writes the tables and draws the plots of the documents from the runs in docs/results.
//
//	go -C tools run ./results
//	go -C tools run ./results -outside COMMIT LOG...   # first records these runs of the outside check
//
// A page marks a table with the lines "<!-- table NAME -->" and "<!-- end -->". What lies between them
// is replaced by the template NAME from tables/. The rest of the page is written by hand.
package main

import (
	"embed"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"text/template"
)

// pages are the files that hold tables, as paths from docs.
var pages = []string{"../README.md", "performance.md", "promises.md", "results/checks.md", "results/runs.md", "../journal/costs-of-features.md", "../journal/older-figures.md"}

//go:embed tables
var tables embed.FS

var marked = regexp.MustCompile(`(?s)<!-- table (\S+) -->\n(.*?)<!-- end -->`)

func main() {
	const docs = "../docs"
	commit := flag.String("outside", "", "record the logs that follow, as runs of the outside check on this `commit`")
	flag.Parse()
	if *commit != "" {
		if err := recordOutside(docs, *commit, flag.Args()); err != nil {
			log.Fatal(err)
		}
	}
	for _, page := range pages {
		_, fresh, err := refresh(docs, page)
		if err != nil {
			log.Fatal(err)
		}
		if err := os.WriteFile(filepath.Join(docs, page), []byte(fresh), 0o644); err != nil {
			log.Fatal(err)
		}
	}
	for _, p := range pictures {
		if err := p.draw(filepath.Join(docs, "results", p.results), filepath.Join(docs, p.file)); err != nil {
			log.Fatal(err)
		}
	}
}

// refresh returns a page as it is, and as it should be.
func refresh(docs, page string) (old, fresh string, err error) {
	text, err := os.ReadFile(filepath.Join(docs, page))
	if err != nil {
		return "", "", err
	}
	old = string(text)
	templates, err := template.New("").Funcs(functions(docs)).ParseFS(tables, "tables/*")
	if err != nil {
		return "", "", err
	}
	fresh = old
	for _, match := range marked.FindAllStringSubmatch(old, -1) {
		var table strings.Builder
		if err := templates.ExecuteTemplate(&table, match[1], nil); err != nil {
			return "", "", fmt.Errorf("%s: %w", page, err)
		}
		block := fmt.Sprintf("<!-- table %s -->\n\n%s\n\n<!-- end -->", match[1], strings.TrimSpace(table.String()))
		// Templates link to the runs as from docs.
		runsFolder := map[string]string{"results": "", "../journal": "../docs/results/"}
		if folder, elsewhere := runsFolder[filepath.Dir(page)]; elsewhere {
			block = strings.ReplaceAll(block, "](results/", "]("+folder)
		}
		fresh = strings.Replace(fresh, match[0], block, 1)
	}
	return old, fresh, nil
}

// functions are what a template may call, besides the methods of runs.
func functions(docs string) template.FuncMap {
	all := func(file string, conditions ...string) (runs, error) {
		r, err := readRuns(filepath.Join(docs, "results"), file)
		if err != nil {
			return runs{}, err
		}
		return r.Where(conditions...)
	}
	newest := func(file string, conditions ...string) (runs, error) {
		r, err := all(file, conditions...)
		if err != nil {
			return runs{}, err
		}
		return r.Newest(), nil
	}
	// A drill is judged at full size.
	drill := func(name string, conditions ...string) (runs, error) {
		return newest("drills", append(conditions, "drill="+name, "full=true")...)
	}
	beside := func(commit string, ours runs) (runs, error) {
		r, err := all(ours.File)
		if err != nil {
			return runs{}, err
		}
		return r.controls(commit, ours)
	}
	promises := func() ([]section, error) { return readPromises(docs) }
	return template.FuncMap{"all": all, "newest": newest, "drill": drill, "beside": beside, "promises": promises}
}
