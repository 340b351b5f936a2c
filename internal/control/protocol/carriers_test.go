package protocol

import (
	"slices"
	"testing"
)

func TestALateCarrierGetsWhatThePeerLacks(t *testing.T) {
	var byChannel []uint32
	var byWebSocket []uint64
	c := Carriers{Socket: 7}
	c.Send(Message{Type: TypePing, ID: 1})
	c.Send(Message{Type: TypePing, ID: 2})
	c.AddChannel(func(value []byte) {
		if e, err := ParseEnvelope(value); err == nil && e.Kind == KindMessage && e.Socket == 7 {
			byChannel = append(byChannel, e.Number)
		}
	}, 1)
	c.AddWebSocket(func(m Message) { byWebSocket = append(byWebSocket, m.ID) })
	c.Send(Message{Type: TypePing, ID: 3})
	if !slices.Equal(byChannel, []uint32{2, 3}) || !slices.Equal(byWebSocket, []uint64{1, 2, 3}) || len(c.kept) > 0 {
		t.Errorf("the channel got %v and the WebSocket %v, and %d are kept", byChannel, byWebSocket, len(c.kept))
	}
}

func TestEachMessageIsTakenOnceAndInOrder(t *testing.T) {
	var c Carriers
	taken := slices.DeleteFunc([]uint32{1, 3, 1, 2, 3, 4, 4}, func(number uint32) bool { return !c.Take(number) })
	if !slices.Equal(taken, []uint32{1, 2, 3, 4}) {
		t.Errorf("took %v", taken)
	}
}

func TestALateCarrierShowsNothingThatItsMemberMayNoLongerSee(t *testing.T) {
	waits := Message{Type: TypeRoster, People: []Person{{Member: "bob", Waiting: true}}}
	for _, last := range []Message{waits, {Type: TypeError}} {
		var c Carriers
		for _, m := range []Message{{Type: TypeWelcome}, {Type: TypeRoster, People: []Person{{Member: "ann"}, {Member: "bob"}}}, {Type: TypeOffer}, last} {
			c.Send(m)
		}
		var got []Type
		if c.AddWebSocket(func(m Message) { got = append(got, m.Type) }); !slices.Equal(got, []Type{TypeWelcome, TypePong, TypePong, last.Type}) {
			t.Errorf("it got %v", got)
		}
	}
}
