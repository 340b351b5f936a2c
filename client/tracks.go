package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/client/endpoint"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/track"
)

type (
	// Source names a track, by what it comes from.
	Source = track.Source
	// Stream has the fields Track, a Source, and Encoding, which is 0 for the largest and 1 for the smaller.
	Stream = endpoint.Stream
	// Size is how large a track is shown.
	Size = track.Size
)

// The sources.
const (
	Microphone = track.Microphone
	Camera     = track.Camera
	Screen     = track.Screen
	// ScreenAudio is the sound of what a screen shows. It needs the permissions for the Screen and the Microphone.
	ScreenAudio = track.ScreenAudio
)

// The sizes.
const (
	Large = track.Large // the largest encoding, which a track has until SetView says otherwise
	Small = track.Small // the smallest encoding; on a short link it is paused before a large one
	Off   = track.Off   // nothing
)

// published lists the source of each encoding that a Config publishes.
func (c *Config) published() ([]Source, error) {
	if len(c.Publish) > 0 {
		if c.Audio || c.Video {
			return nil, errors.New("a client with Publish lists its Microphone and Camera there, and sets neither Audio nor Video")
		}
		for _, source := range c.Publish {
			if err := checkSource(source); err != nil {
				return nil, err
			}
		}
		return slices.Clone(c.Publish), track.NewLayout(c.Publish...).Check()
	}
	var sources []Source
	if c.Audio {
		sources = append(sources, Microphone)
	}
	if c.Video {
		sources = append(sources, Camera)
	}
	return sources, nil
}

func checkSource(source Source) error {
	if !source.Known() {
		return fmt.Errorf("%q is not one of %q", source, track.Publishable)
	}
	return nil
}

// layout is what the client asks each relay for.
func (c *Client) layout() track.Layout {
	if len(c.config.Publish) == 0 && !c.config.AllTracks && !c.config.MoreSources && c.config.OnFrame == nil {
		return track.Plain
	}
	return track.NewLayout(c.published...)
}

func (c *Client) encodings(source Source) (count int) {
	for _, each := range c.published {
		if each == source {
			count++
		}
	}
	return count
}

func (c *Client) fullBitrate(video Source) int {
	switch {
	case video == Camera && (c.encodings(Camera) > 0 || c.encodings(Screen) == 0):
		return cmp.Or(c.config.VideoBitrate, DefaultVideoBitrate)
	case video == Screen && c.encodings(Screen) > 0:
		return cmp.Or(c.config.ScreenBitrate, DefaultVideoBitrate)
	}
	return 0
}

// offeredTrack is a track of another member's, as one connection carries it.
type offeredTrack struct {
	member string
	track.Track
}

func (t offeredTrack) equal(o offeredTrack) bool {
	return t.member == o.member && t.Source == o.Source && slices.Equal(t.Encodings, o.Encodings)
}

// SetView says how large a member's track is shown, or turns it Off. It holds
// through failovers, and may come before the member does.
func (c *Client) SetView(member string, source Source, size Size) error {
	if err := checkSource(source); err != nil {
		return err
	}
	cover := size == track.Covered && c.adaptive()
	if cover {
		size = Large
	}
	if member == "" || size != Large && size != Small && size != Off {
		return fmt.Errorf("a view needs a member, and the size large, small or off, not %q and %q", member, size)
	}
	views := []protocol.View{{Member: member, Track: source, Size: size, Cover: cover}}
	if c.layout() == track.Plain && source.Video() {
		// The one video is whichever of the two the member sends.
		views = []protocol.View{{Member: member, Track: Camera, Size: size}, {Member: member, Track: Screen, Size: size}}
	}
	c.mail.Post(func() {
		for _, view := range views {
			c.views = withView(c.views, view)
		}
		c.views = trimViews(c.views, c.people)
		c.sayWishes()
		for _, media := range c.connections {
			media.subscribe()
		}
	})
	return nil
}

// hideVideos turns off those of everyone on the roster.
func (c *Client) hideVideos() {
	for _, person := range c.people {
		for _, source := range track.Publishable {
			if source.Video() && person.Member != c.member && c.sizeOf(person.Member, source) != Off {
				_ = c.SetView(person.Member, source, Off) // it is valid
			}
		}
	}
}

// trimViews makes a list fit a message, at the cost of the oldest views of those who are not there. A room has far fewer tracks.
func trimViews(views []protocol.View, present []Person) []protocol.View {
	excess := len(views) - protocol.MaxViews
	if excess <= 0 {
		return views
	}
	return slices.DeleteFunc(slices.Clone(views), func(v protocol.View) bool {
		if excess == 0 || slices.ContainsFunc(present, func(p Person) bool { return p.Member == v.Member }) {
			return false
		}
		excess--
		return true
	})
}

// withView leaves a list as it is unless the view changes it. Large needs no entry.
func withView(views []protocol.View, view protocol.View) []protocol.View {
	if slices.Contains(views, view) {
		return views
	}
	views = slices.DeleteFunc(slices.Clone(views), func(v protocol.View) bool { return v.Member == view.Member && v.Track == view.Track })
	if view.Size != Large || view.Cover {
		views = append(views, view)
	}
	return views
}

func (c *Client) adaptive() bool { return c.conduct.OnNeeds != nil }

// sizeOf says which encodings of a track to deliver.
func (c *Client) sizeOf(member string, source Source) Size {
	size := Large
	for _, v := range c.views {
		if v.Member == member && v.Track == source {
			size = v.Size
		}
	}
	if size != Off && c.adaptive() {
		return track.Covered
	}
	return size
}

// subscribe admits the offered tracks. SRTP follows even those that are not
// shown, by the few packets that the relay still sends of them.
func (c *connection) subscribe() {
	if c.endpoint == nil {
		return
	}
	for _, t := range c.offered {
		for _, ssrc := range track.SSRCs([]track.Track{t.Track}) {
			c.receiver.Expect(ssrc)
		}
		size := c.client.sizeOf(t.member, t.Source)
		for _, view := range t.Views(size) {
			starts := c.gates[view.SSRC] == nil && !c.client.conduct.RawStarts
			if t.Source.Video() && (starts || view.Size == Off) {
				c.gates[view.SSRC] = new(gate)
			}
		}
		c.endpoint.View(t.Track, size, func(now time.Duration, p *endpoint.Packet) { c.deliver(now, t.member, p) })
		c.assemble(t)
	}
}

func (c *connection) unsubscribe(t track.Track) {
	if c.endpoint == nil {
		return
	}
	for _, ssrc := range track.SSRCs([]track.Track{t}) {
		c.receiver.Forget(ssrc)
		delete(c.gates, ssrc)
	}
	c.endpoint.Forget(t)
}
