// Package deploy_test keeps the alerts, the dashboard and the runbook in step with the server.
package deploy_test

import (
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/local"
	"github.com/tollgate-clearing/tollgate/internal/lab/local/localtest"
)

func read(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestEveryAlertHasARunbookEntryAndATest(t *testing.T) {
	runbook, tests := read(t, "../docs/runbook.md"), read(t, "alerts_test.yaml")
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(read(t, "alerts.yaml"), -1) {
		if !strings.Contains(runbook, "\n## "+alert[1]+"\n") || !strings.Contains(tests, `"`+alert[1]+`"`) {
			t.Errorf("%s lacks an entry or a test", alert[1])
		}
	}
}

func TestServerExportsEveryMetricInUse(t *testing.T) {
	cluster := localtest.Start(t, local.Options{Shards: 1, Replicas: 1})
	response, err := http.Get("http://" + cluster.Config.Server(1).Monitor + "/metrics")
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	metrics, _ := io.ReadAll(response.Body)
	for _, name := range regexp.MustCompile(`tollgate_\w+`).FindAllString(read(t, "alerts.yaml")+read(t, "dashboard.json"), -1) {
		if !strings.Contains(string(metrics), "\n"+name+"{") {
			t.Errorf("a server does not export %s", name)
		}
	}
}
