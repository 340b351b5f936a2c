// Package protocol defines the signalling messages between a participant and a
// relay. docs/protocol.md says when each is sent, and what a client must do.
package protocol

import (
	"time"

	"github.com/coder/websocket"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/track"
)

// MaxMessageBytes is several times a browser's answer to three relays in a full room.
const MaxMessageBytes = 192 << 10

// Compression fits an offer or an answer into a TCP segment or two, where a full room's
// takes eight and often stalls under loss. Without a context, an idle socket holds no memory for it.
const Compression = websocket.CompressionNoContextTakeover

// Type says which of a Message's fields are set.
type Type string

// Messages from a relay, with their fields.
const (
	TypeRoute    Type = "route"   // Route
	TypeWelcome  Type = "welcome" // Relay, Room, Member, Connection, ICEServers, Time
	TypeOffer    Type = "offer"   // ID, SDP, Publish and Tracks or else Streams, Standbys
	TypeRoster   Type = "roster"  // People, Waiting, Lesson
	TypePaused   Type = "paused"  // Member, Track
	TypeResumed  Type = "resumed" // Member, Track
	TypeQuality  Type = "quality" // Quality
	TypeNeeds    Type = "needs"   // Needs
	TypeIsolated Type = "isolated"
	TypeToken    Type = "token" // Token
	TypePong     Type = "pong"  // ID
	TypeError    Type = "error" // Error
)

// Messages from a client, with their fields.
const (
	TypeAnswer    Type = "answer"   // ID, SDP, Standbys
	TypeHello     Type = "hello"    // SDP
	TypeState     Type = "state"    // State
	TypeView      Type = "view"     // Views
	TypeSwitched  Type = "switched" // Epoch
	TypePing      Type = "ping"     // ID
	TypeComplain  Type = "complain" // Epoch, ID
	TypePlayback  Type = "playback" // Playback
	TypeSearching Type = "searching"
	TypeReopen    Type = "reopen" // Relay
	TypeLeave     Type = "leave"  // Epoch, if only its isolated owner is told
)

// TypeScreenLost says that a picture of a screen was sent after the packet Seq, and has not reached the relay.
// It goes from the publisher to the owner, and on to the recorder with its Member. A still screen would look the same.
const TypeScreenLost Type = "screen_lost"

// TypeValue goes either way. Its Value is one of the lane of messages, for a connection without a control channel.
const TypeValue Type = "value"

// Message is one WebSocket text message, in either direction. decode.go lists the fields that each type is read for.
type Message struct {
	Type       Type          `json:"type"`
	ID         uint64        `json:"id,omitempty"`
	Seq        uint16        `json:"seq,omitempty"`
	Epoch      uint64        `json:"epoch,omitempty"`
	Route      *Route        `json:"route,omitempty"`
	Relay      string        `json:"relay,omitempty"`
	Room       string        `json:"room,omitempty"`
	Member     string        `json:"member,omitempty"`
	Track      track.Source  `json:"track,omitempty"`
	Connection string        `json:"connection,omitempty"`
	ICEServers []ICEServer   `json:"ice_servers,omitempty"`
	SDP        string        `json:"sdp,omitempty"`
	Publish    []Publication `json:"publish,omitempty"`
	Tracks     []Track       `json:"tracks,omitempty"`
	Streams    []Stream      `json:"streams,omitempty"`
	Standbys   []StandbySDP  `json:"standbys,omitempty"`
	People     []Person      `json:"people,omitempty"`
	Waiting    []Person      `json:"waiting,omitempty"`
	Lesson     LessonState   `json:"lesson,omitzero"`
	State      *State        `json:"state,omitempty"`
	Views      []View        `json:"views,omitempty"`
	Quality    *Quality      `json:"quality,omitempty"`
	Needs      []Need        `json:"needs,omitempty"`
	Token      string        `json:"token,omitempty"`
	Check      *Check        `json:"check,omitempty"`
	Value      []byte        `json:"value,omitempty"`
	Error      *Error        `json:"error,omitempty"`

	Playback quality.Playback `json:"playback,omitzero"`
	Time     time.Time        `json:"time,omitzero"` // of day

	// BeforePing promises that its carrier is about to be pinged. It may wait for that, so that the two share a segment.
	BeforePing bool `json:"-"`
}

// Route says which relays serve a room.
type Route struct {
	Epoch    uint64 `json:"epoch"`    // rises with each change of owner
	Revision int64  `json:"revision"` // orders the routes of one epoch
	Owner    Relay  `json:"owner"`
	Standby  *Relay `json:"standby,omitempty"` // the first of Standbys
	// Standbys take over in this order.
	Standbys []Relay `json:"standbys,omitempty"`
}

// StandbySDP is a standby's part of an offer. Its part of an answer has only Relay and SDP.
type StandbySDP struct {
	Relay      string        `json:"relay"`
	Connection string        `json:"connection,omitempty"`
	SDP        string        `json:"sdp"`
	Publish    []Publication `json:"publish,omitempty"`
	Tracks     []Track       `json:"tracks,omitempty"`
	Streams    []Stream      `json:"streams,omitempty"`
	ICEServers []ICEServer   `json:"ice_servers,omitempty"`
}

// After reports whether r replaces old.
func (r Route) After(old Route) bool {
	if r.Epoch != old.Epoch {
		return r.Epoch > old.Epoch
	}
	return r.Revision > old.Revision
}

// Relay is a node as its clients see it.
type Relay struct {
	ID  string `json:"id"`
	URL string `json:"url"` // a base URL, as Join.URL takes
}

// ICEServer has the shape of a browser's RTCIceServer.
type ICEServer struct {
	URLs       []string `json:"urls"`
	Username   string   `json:"username,omitempty"`
	Credential string   `json:"credential,omitempty"`
	Bond       *Bond    `json:"bond,omitempty"`
}

// Bond offers other credentials for a TURN server, whose allocations share one relayed address.
type Bond struct {
	Connections int    `json:"connections"`
	Username    string `json:"username"`
	Credential  string `json:"credential"`
}

// Stream says where a plain client's offer carries another member's microphone and video.
type Stream struct {
	Member   string `json:"member"`
	AudioMid string `json:"audio_mid,omitempty"`
	VideoMid string `json:"video_mid,omitempty"`
	SSRCs
}

// SSRCs are one member's. Zero is a track that they do not publish.
type SSRCs struct {
	Audio    uint32 `json:"audio_ssrc,omitempty"`
	Video    uint32 `json:"video_ssrc,omitempty"`
	VideoRTX uint32 `json:"video_rtx_ssrc,omitempty"`
}

// Person is one connected member.
type Person struct {
	Member string `json:"member"`
	Name   string `json:"name"`
	Role   string `json:"role"` // "tutor", "student", "observer" or "assistant"
	// State is that of the microphone, and of the one video that a plain client receives.
	State  State         `json:"state"`
	Tracks TrackStatuses `json:"tracks"`
	// Denied is what they may not publish.
	Denied track.SourceSet `json:"denied,omitempty"`
	// Denials counts how often each source has been denied to them, or allowed again.
	Denials track.Denials `json:"denials,omitzero"`
	// Unlocked, in the viewer's own entry, is when each source was last allowed again.
	Unlocked track.Unlocks `json:"unlocked,omitzero"`
	// LeftOn, in the viewer's own entry, is what it has said is on, and the relay blocks for a count that it has not repeated.
	LeftOn track.SourceSet `json:"left_on,omitempty"`
	// CannotAdd, in the viewer's own entry, is the further sources for which this relay would add no m-line.
	CannotAdd track.SourceSet `json:"cannot_add,omitempty"`
	// Waiting says that they have yet to be let in.
	Waiting bool `json:"waiting,omitempty"`
	// Quality is that of their link: "fair", "poor", "lost" or "unknown", and empty while it is good.
	Quality string `json:"quality,omitempty"`
	// SmallOffset, once it is known, is the RTP timestamp of their camera's small encoding less that of the large one, for one instant.
	SmallOffset *uint32 `json:"small_offset,omitempty"`
	// Connecting, for an assistant alone, says that their media has yet to connect, so they would miss what it says.
	Connecting bool `json:"connecting,omitempty"`
	// UnheardMS, for a recorder alone, is the time since their last packet, if that is over a few seconds or came before the recorder.
	UnheardMS int64 `json:"unheard_ms,omitempty"`
}

// State is what a member says about their own tracks.
type State struct {
	AudioMuted bool `json:"audio_muted"`
	VideoMuted bool `json:"video_muted"`
	Screen     bool `json:"screen"` // the screen track is sending or, with no such track, the video shows a screen
	// ScreenAudio says that that track is sending. A connection that has no m-line for it is offered one.
	ScreenAudio bool `json:"screen_audio,omitempty"`
	// SmallCamera says that the camera's picture is no larger than its small encoding's.
	SmallCamera bool `json:"small_camera,omitempty"`
	// ExactCamera says that the camera's timestamps are its device's capture times.
	ExactCamera bool `json:"exact_camera,omitempty"`
	// SteadySound says that the microphone's timestamps never stand still.
	SteadySound bool `json:"steady_sound,omitempty"`
	// Told says that the client knows that the lesson is recorded. The recorder gets nothing of any other.
	Told bool `json:"told,omitempty"`
	// Denials repeats the roster's, once the client has switched off each source whose count has risen.
	Denials track.Denials `json:"denials,omitzero"`
	// Faults is what is wrong with their devices, and Measures says that they count the freezes of every camera that they get. Only their report shows these.
	Faults   track.Faults `json:"faults,omitzero"`
	Measures bool         `json:"measures,omitempty"`
}

// Quality describes the receiver's own link. Counts run from the session's start.
type Quality struct {
	Level             string  `json:"level"` // "good", "fair", "poor" or "unknown"
	Loss              float64 `json:"loss"`
	UplinkLoss        float64 `json:"uplink_loss"`
	EstimateBps       int     `json:"estimate_bps"`
	UplinkEstimateBps int     `json:"uplink_estimate_bps"`
	RTTMillis         int64   `json:"rtt_ms"`
	Resends           uint64  `json:"resends"`
	Refusals          uint64  `json:"refusals"`
	// LimitBps is the estimate while the link is too small for what the client views. Otherwise the estimate only follows the media.
	LimitBps int `json:"limit_bps,omitempty"`
	// NarrowPath says that the path drops packets of a video's size, and that TURN may do better.
	NarrowPath bool `json:"narrow_path,omitempty"`
	// UnheardMillis is the time since the client's last SRTP or SRTCP arrived, in whole seconds.
	UnheardMillis int64 `json:"unheard_ms,omitempty"`
	// ScreenSeq is the number of the newest packet of the client's screen, while it shares one.
	ScreenSeq *uint16 `json:"screen_seq,omitempty"`
	// The rest is only for a client that is adaptive, or sends copies.
	Recent RecentLoss           `json:"recent,omitzero"`
	TURN   bool                 `json:"turn,omitempty"`
	Others map[string]OtherLink `json:"others,omitempty"` // by member
}

// RecentLoss is that of a member's link since the last quality message, before repair.
type RecentLoss struct {
	Down float64 `json:"down,omitempty"`
	Up   float64 `json:"up,omitempty"`
}

// OtherLink is what a client needs to know of another member's link.
type OtherLink struct {
	Recent    RecentLoss `json:"recent,omitzero"`
	RTTMillis int64      `json:"rtt_ms,omitempty"`
	TURN      bool       `json:"turn,omitempty"`
	// LimitBps is what their link carries to them, while that is too little for what they view.
	LimitBps int `json:"limit_bps,omitempty"`
	// SmallOffset repeats the roster's.
	SmallOffset *uint32 `json:"small_offset,omitempty"`
}
