package track

import (
	"encoding/json"
	"slices"
)

// SourceSet is a set of sources. In JSON it is a list of their names.
type SourceSet uint8

// AllSources has each of Sources.
const AllSources SourceSet = 1<<3 - 1

// SetOf leaves out any name that is not Known.
func SetOf(sources ...Source) (set SourceSet) {
	for i, source := range Publishable {
		if slices.Contains(sources, source) {
			set |= 1 << i
		}
	}
	return set
}

// Has reports whether a source is in the set.
func (s SourceSet) Has(source Source) bool { return s&SetOf(source) != 0 }

// Barred is all that a member may not send who is denied these. Someone whose microphone is locked is not to be heard in any way.
func (s SourceSet) Barred() SourceSet {
	if s.Has(Microphone) || s.Has(Screen) {
		return s | SetOf(ScreenAudio)
	}
	return s
}

// List is in the order of Publishable, and never nil.
func (s SourceSet) List() []Source {
	return slices.DeleteFunc(slices.Clone(Publishable[:]), func(source Source) bool { return !s.Has(source) })
}

// MarshalJSON writes an array.
func (s SourceSet) MarshalJSON() ([]byte, error) { return json.Marshal(s.List()) }

// UnmarshalJSON reads an array, as SetOf does.
func (s *SourceSet) UnmarshalJSON(data []byte) error {
	var sources []Source
	err := json.Unmarshal(data, &sources)
	*s = SetOf(sources...)
	return err
}
