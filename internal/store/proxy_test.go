package store_test

import (
	"strings"
	"testing"

	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func TestMembersReachEachOtherDespiteAProxyInTheEnvironment(t *testing.T) {
	t.Setenv("HTTPS_PROXY", silent(t))
	t.Setenv("NO_PROXY", "")
	// Go sends nothing for localhost through a proxy, but compares that name by case.
	storetest.NewClusterBehind(t, 3, func(address string) string { return strings.Replace(address, "127.0.0.1", "LOCALHOST", 1) })
}
