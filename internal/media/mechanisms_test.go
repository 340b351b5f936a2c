package media

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/mutation"
)

func TestEachMechanismIsHeldByATest(t *testing.T) { mutation.Check(t, "testdata/mechanisms.yaml") }
