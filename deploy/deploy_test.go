// Package deploy_test keeps the alerts, the dashboard and the runbook in step with the server.
package deploy_test

import (
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func read(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// matches returns the first group of each match. There must be some, or a test would pass on nothing.
func matches(t *testing.T, pattern, path string) (found []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(read(t, path), -1) {
		found = append(found, match[1])
	}
	if len(found) == 0 {
		t.Fatalf("nothing in %s matches %s", path, pattern)
	}
	return found
}

func TestEveryAlertHasARunbookEntryAndATest(t *testing.T) {
	runbook, tests := read(t, "../docs/runbook.md"), read(t, "alerts_test.yaml")
	for _, alert := range matches(t, `alert: (\w+)`, "alerts.yaml") {
		if !strings.Contains(runbook, "\n## "+alert+"\n") || !strings.Contains(tests, `"`+alert+`"`) {
			t.Errorf("%s lacks an entry or a test", alert)
		}
	}
}

func TestTheUnitLetsAServerWriteWhereThePagesSay(t *testing.T) {
	const unit = "tollgate@.service"
	readOnly := map[string][]string{"full": {"/usr/", "/boot/", "/etc/"}, "strict": {"/"}}[matches(t, `(?m)^ProtectSystem=(\w+)`, unit)[0]]
	own := "/var/lib/" + matches(t, `(?m)^StateDirectory=(\S+)`, unit)[0]
	for _, folder := range append(matches(t, `--data (/\S+)`, "../docs/deployment.md"), matches(t, `address: (/[^\s}]+)`, "../docs/history.md")...) {
		if folder != own && slices.ContainsFunc(readOnly, func(above string) bool { return strings.HasPrefix(folder, above) }) {
			t.Errorf("%s is read-only under the unit", folder)
		}
	}
}

func TestTheImageHasRootCertificates(t *testing.T) {
	_, image, _ := strings.Cut(read(t, "Dockerfile"), "FROM scratch")
	if !strings.Contains(image, "/etc/ssl/certs/") {
		t.Error("a server in it could verify no bucket")
	}
}

func TestServerExportsEveryMetricInUse(t *testing.T) {
	cluster := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	response, err := http.Get("http://" + cluster.Config.Server(1).Monitor + "/metrics")
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	metrics, _ := io.ReadAll(response.Body)
	for _, family := range regexp.MustCompile(`(?m)^# TYPE (tollgate_\w+)`).FindAllSubmatch(metrics, -1) {
		if !regexp.MustCompile(`(?m)^# HELP ` + string(family[1]) + ` \w.* .*\.$`).Match(metrics) {
			t.Errorf("%s has no help: say in a sentence what it means", family[1])
		}
	}
	for _, path := range []string{"alerts.yaml", "dashboard.json"} {
		for _, name := range matches(t, `(tollgate_\w+)`, path) {
			if !strings.Contains(string(metrics), "\n"+name+"{") {
				t.Errorf("%s uses %s, which a server does not export", path, name)
			}
		}
	}
}
