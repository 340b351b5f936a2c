package capacity

import (
	"math"
	"testing"
	"testing/fstest"
)

func TestQuotaIsTheLeastOfAllTheCgroups(t *testing.T) {
	const v1, v2 = "sys/fs/cgroup/cpu/", "sys/fs/cgroup/"
	for name, c := range map[string]struct {
		groups string
		files  map[string]string
		want   float64
	}{
		"no cgroups":  {"", nil, math.Inf(1)},
		"no limit":    {"0::/a\n", map[string]string{v2 + "a/cpu.max": "max 100000\n"}, math.Inf(1)},
		"a container": {"0::/\n", map[string]string{v2 + "cpu.max": "100000 100000\n"}, 1},
		"a parent":    {"0::/a/b\n", map[string]string{v2 + "a/cpu.max": "75000 50000\n", v2 + "a/b/cpu.max": "400000 100000\n"}, 1.5},
		"version 1, under the host's name": {
			"3:cpuset:/\n2:cpu,cpuacct:/docker/f00\n0::/\n",
			map[string]string{v1 + "cpu.cfs_quota_us": "50000\n", v1 + "cpu.cfs_period_us": "100000\n"}, 0.5,
		},
		"version 1, no limit": {"1:cpu:/\n", map[string]string{v1 + "cpu.cfs_quota_us": "-1\n", v1 + "cpu.cfs_period_us": "100000\n"}, math.Inf(1)},
	} {
		root := fstest.MapFS{"proc/self/cgroup": {Data: []byte(c.groups)}}
		for path, text := range c.files {
			root[path] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := Quota(root); got != c.want {
			t.Errorf("%s: %v, want %v", name, got, c.want)
		}
	}
}
