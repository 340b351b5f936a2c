package lesson

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestAClientThatWasAwayAsItsLessonWasEndedStartsNoOther(t *testing.T) {
	record := room.New("maths", dawn)
	_ = record.SetMember("ann", "", room.Student)
	record.Revision = 7
	record.EndLesson()
	claims := token.Claims{Member: "ann", Incarnation: record.Members[0].Incarnation}
	for seen, want := range map[int64]*protocol.Error{0: nil, 6: errEnded, 7: errEnded, 8: nil} {
		if got := Admissible(record, claims, "ann/1", protocol.Seen{Epoch: 1, Revision: seen}); got != want {
			t.Errorf("one that has seen revision %d gets %v", seen, got)
		}
	}
}
