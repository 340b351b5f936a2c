package bills

import "github.com/brightbay/brightrelay/internal/store/room"

// Invariant: a span leaves a book only once it is billed, is no attendance, or has been shown as doubtful. See journal/lives.md.

const (
	whyDeleted = "its room has been deleted, with the visits of that time"
	whyDamaged = "a page of its room's attendance is damaged"
	whyLost    = "the store has gone back, and no disk shows what the receiver has had"
)

// doubt shows some of an entry's spans to the operator, who may have to bill them by hand.
func (k *Keeper) doubt(e room.Entry, spans []room.Span, why string) {
	for _, s := range spans {
		k.config.Log.Error("heard time may be in no bill", "room", e.Room, "member", s.Member, "role", s.Role, "from", s.From.Time(), "until", s.Until.Time(), "why", why)
	}
	if e.Spans = spans; len(spans) > 0 && k.config.Doubted != nil {
		k.config.Doubted(e)
	}
}
