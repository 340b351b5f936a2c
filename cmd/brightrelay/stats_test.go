package main

import (
	"strings"
	"testing"

	"github.com/brightbay/brightrelay/internal/control/api"
)

func TestStatsShowNoFigureForLossThatIsUnknown(t *testing.T) {
	var table strings.Builder
	printStats(&table, api.LessonStats{People: []api.PersonStats{{Samples: []api.Sample{{LossUnknown: true, UplinkLoss: 0.1}}}}})
	if !strings.Contains(table.String(), "\tunknown\t10.0%\t") {
		t.Error(table.String())
	}
}
