package room

// ByRelay holds what there is to tell each relay, by room.
type ByRelay[T any] map[string]map[string]T

// Add notes something about a room for some relays.
func (b ByRelay[T]) Add(id string, word T, relays ...string) {
	for _, relay := range relays {
		if b[relay] == nil {
			b[relay] = map[string]T{}
		}
		b[relay][id] = word
	}
}
