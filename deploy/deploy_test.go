package deploy

import (
	"cmp"
	"os"
	"regexp"
	"testing"
)

// found returns the first group of each match in a file, and fails if there is none.
func found(t *testing.T, file, pattern string) (groups []string) {
	t.Helper()
	text, err := os.ReadFile(file)
	for _, match := range regexp.MustCompile(pattern).FindAllSubmatch(text, -1) {
		groups = append(groups, string(match[1]))
	}
	if groups == nil {
		t.Fatalf("%s lacks %s: %v", file, pattern, err)
	}
	return groups
}

func TestTheBalancersFitTheExampleNode(t *testing.T) {
	served := cmp.Or(found(t, "brightrelay.yaml", `(?m)^url: https://[\w.]+:?(\d*)$`)[0], "443")
	for _, file := range []string{"nginx.conf", "haproxy.cfg"} {
		for _, port := range found(t, file, `server .*relay\d\.example\.com:(\d+)`) {
			if port != served {
				t.Errorf("%s dials port %s, and the node serves %s", file, port, served)
			}
		}
		if trusted := found(t, file, `(?:ca-file|trusted_certificate) ([^;\s]+)`)[0]; trusted != "/etc/ssl/certs/ca-certificates.crt" {
			t.Errorf("%s trusts %s, which vouches for no certificate that a browser takes", file, trusted)
		}
	}
}

func TestEachWayToRunANodeGrantsWhatTheDeadlineFilterNeeds(t *testing.T) {
	found(t, "brightrelay.service", `(?m)^AmbientCapabilities=.*(CAP_BPF CAP_NET_ADMIN)`)
	found(t, "kubernetes.yaml", `add: \[(BPF, NET_ADMIN)`)
	found(t, "../docs/deploying.md", "docker run[^`]*(--user 0 --cap-add BPF --cap-add NET_ADMIN)")
}

// The set @system-service lacks the call, and a lone node would then delete late after each boot.
func TestTheServiceMayAskWhetherATimeServiceKeepsTheClock(t *testing.T) {
	found(t, "brightrelay.service", `(?m)^SystemCallFilter=.* (adjtimex)\b`)
}
