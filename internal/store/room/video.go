package room

// Video says how many bytes a room's cameras spend on their pictures.
type Video string

// The settings. A record, and a roster, leave Balanced out.
const (
	Best     Video = "best"
	Balanced Video = "balanced"
	Thrifty  Video = "thrifty"
)

// SetVideo returns a FieldError unless v is one of the settings.
func (r *Rules) SetVideo(v Video) error {
	switch v {
	case Balanced:
		r.Video = ""
	case Best, Thrifty:
		r.Video = v
	default:
		return &FieldError{"video", `must be "best", "balanced" or "thrifty"`}
	}
	return nil
}
