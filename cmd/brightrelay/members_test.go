package main

import (
	"fmt"
	"testing"
)

func TestAListOfSourcesHasOnlyWhatItNames(t *testing.T) {
	for list, want := range map[sourceList]string{"": "[]", " ": "[]", " none\r": "[]", "camera, screen": "[camera screen]"} {
		if got := list.sources(); got == nil || fmt.Sprint(got) != want {
			t.Errorf("%q gives %#v", list, got)
		}
	}
}
