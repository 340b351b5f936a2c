package store

import (
	"net"
	"testing"
)

// The list and the identity are read one after the other, and the store may be identified in between.
func TestAFollowerThatFindsAnIdentityAndNoListWaits(t *testing.T) {
	s := &Store{}
	s.identity.Store(&identity{name: "store"})
	if s.renewMembership(t.Context(), &endpoint{}, &lineage{}); s.membership.Load() != nil {
		t.Error("it has made up a list")
	}
}

func TestOnlyTheSameSpeakerBearsOutAShorterList(t *testing.T) {
	before := speaker{&net.TCPAddr{}, 1, 5}
	elected, restarted := speaker{before.connection, 1, 6}, speaker{&net.TCPAddr{}, 1, 5}
	two, one := membership{1, 2}, membership{1}
	for name, c := range map[string]struct {
		answers []vetting
		follows bool
	}{
		"a follower is removed":  {[]vetting{{before, two}, {before, one}}, true},
		"the leader is removed":  {[]vetting{{before, two}, {before, one}, {elected, one}}, true},
		"forced":                 {[]vetting{{before, two}, {restarted, one}, {restarted, one}}, false},
		"forced behind a proxy":  {[]vetting{{before, two}, {elected, one}, {elected, one}}, false},
		"forced from the start":  {[]vetting{{before, one}, {before, one}}, false},
		"another one is forced":  {[]vetting{{before, two}, {before, one}, {restarted, membership{2}}}, false},
		"forced once it regrew":  {[]vetting{{before, two}, {before, one}, {before, two}, {restarted, one}}, false},
		"it stops giving a list": {[]vetting{{before, two}, {before, nil}}, false},
	} {
		var seen lineage
		var follows bool
		for _, answer := range c.answers {
			follows = seen.follows(two, answer)
		}
		if follows != c.follows {
			t.Errorf("%s: got %v", name, follows)
		}
	}
}
