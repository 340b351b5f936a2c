package node

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestEveryMetricInTheManualAndTheAlertsIsServed(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	n := s.start("first", "--turn-listen", "127.0.0.1:0")
	enter(t, n.url, joinAs(makeRoom(t, n.api, "maths", "ann")["ann"]))
	if err := expectStatus(s.http, n.url+"/metrics", http.StatusUnauthorized); err != nil {
		t.Error(err)
	}
	request := must(http.NewRequestWithContext(t.Context(), http.MethodGet, n.url+"/metrics", nil))
	request.Header.Set("Authorization", "Bearer "+n.api.Key)
	response, err := s.http.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	served := string(must(io.ReadAll(response.Body)))

	// A name, with its label if that is given one value.
	metric := regexp.MustCompile(`\bbrightrelay_[a-z_]*[a-z]\b(\{\w+="\w+"\})?`)
	for _, path := range append(must(filepath.Glob("../../docs/*.md")), "../../deploy/alerts.yaml", "../../deploy/grafana.json") {
		for _, name := range metric.FindAllString(string(must(os.ReadFile(path))), -1) {
			if !strings.Contains(served, "# TYPE "+name+" ") && !strings.Contains(served, "\n"+name+" ") && !strings.Contains(served, "\n"+name+"{") {
				t.Errorf("%s names %s, which a node does not serve", filepath.Base(path), name)
			}
		}
	}
}
