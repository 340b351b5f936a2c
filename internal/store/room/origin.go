package room

// Origin is the store that a backup of rooms was made of.
type Origin struct {
	Store string `json:"store"`
	// Revision tells one backup of a store from another.
	Revision int64    `json:"revision,omitempty"`
	Relays   []string `json:"relays"`
	// URLs says, by name, where a relay that still runs may be found. A second machine of one name has a slash and a suffix.
	URLs map[string]string `json:"urls,omitempty"`
}
