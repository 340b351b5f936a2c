package client

import (
	"crypto/tls"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
)

// DefaultVideoBitrate is that of a camera or a screen for which a Config names none, in bits a second.
const DefaultVideoBitrate = 1_500_000

// Config says which lesson to join, and what to do with what arrives.
//
// Every callback is optional. They are called one at a time, from the goroutine
// that also moves the media, so they must not block. The first may come before
// Join returns.
type Config struct {
	// URLs and Token are from the HTTP API's answer to a request for a token.
	URLs  []string
	Token string
	// TLS is for https URLs. Nil trusts the system's authorities.
	TLS *tls.Config
	// ForceTURN carries the media by TURN over TCP or TLS without trying UDP, which saves 1.5 s on a network that blocks that.
	// Each lost packet then holds up those behind it, so set it only there, or where UDP is throttled: journal/tcp-media.md.
	ForceTURN bool

	// Audio and Video publish a microphone and a camera. With neither, the client only watches.
	Audio, Video bool
	// Publish lists what is published, in place of Audio and Video. Repeat a Camera or
	// a Screen to give it a second, smaller encoding. It implies AllTracks.
	Publish []Source
	// AllTracks receives each member's camera and screen at once. Without it, a member
	// has one video: the screen while they share one, and else the camera. Programs written for
	// one video would mix the two up. Set it if yours reads Packet.Stream: journal/tracks.md.
	AllTracks bool
	// MoreSources is AllTracks with each member's ScreenAudio too, and any source of a later release. Programs written
	// for one sound of each member would mix the two up. Set it if yours tells sounds apart by their Stream.
	MoreSources bool
	// NoVideo turns everyone's videos Off as they come, for a program that only listens.
	NoVideo bool
	// AudioWait is how long OnFrame waits for lost sound before it goes on. The default, 600 ms, outlasts every repair.
	AudioWait time.Duration
	// AllFormats lets OnPacket get AV1, and audio with its redundant copies (RFC 2198) in Packet.RTP. Without it, a
	// client with OnPacket keeps the whole room on VP8, which is less sharp. Programs written for VP8 would
	// misread AV1. Set it if yours reads Packet.Codec, or use OnFrame: journal/go-frames.md.
	AllFormats bool
	// VideoBitrate is the camera's full rate in bits a second, over all its encodings,
	// and ScreenBitrate the screen's. They set the pace of sending.
	VideoBitrate, ScreenBitrate int

	// OnFrame gets the others' pictures and sound, whole, repaired and in order. It implies AllTracks.
	OnFrame func(*Frame)
	// OnPacket gets each packet of the others' once, as it arrives: a repaired
	// packet comes after later ones. Each video starts with a keyframe's first packet.
	OnPacket func(*Packet)
	// OnKeyframeNeeded asks for the next frame given to WriteVideo to be a keyframe.
	OnKeyframeNeeded func()
	// OnStreamKeyframeNeeded asks the same of any published video, that one included.
	OnStreamKeyframeNeeded func(Stream)
	// OnBitrate gives the camera's rate that the links allow. Set it only if the
	// encoder follows: the client then paces at that rate too, and a viewer on a thin link keeps
	// a picture that would otherwise be paused. journal/switches.md weighs it.
	OnBitrate func(bps int)
	// OnTrackBitrate does the same for the camera and the screen.
	OnTrackBitrate func(video Source, bps int)
	// OnAudioBitrate gives the rate for the Opus encoder, which starts at 64,000. It is lower on a thin link, and on a lossy path,
	// where each packet also carries copies of earlier ones. An encoder that does not follow gets fewer.
	OnAudioBitrate func(bps int)
	// OnPeople gets everyone who is connected, this client included, on each change. Only a tutor is shown others who wait.
	OnPeople func([]Person)
	// OnMessage gets each message that another member has sent to this one, or to the room. It may keep it.
	OnMessage func(Message)
	// OnLesson gets each change of whether the lesson is recorded, whether it awaits a tutor, and when it ends.
	OnLesson func(LessonState)
	// OnVideoPaused says that a member's video stopped, or started again, for
	// lack of bandwidth on this client's link.
	// With AllTracks it is about their camera.
	OnVideoPaused func(member string, paused bool)
	// OnTrackPaused says the same of any video.
	OnTrackPaused func(member string, video Source, paused bool)
	// OnQuality describes this client's link every two seconds.
	OnQuality func(Quality)
	// OnStatus follows Client.Status.
	OnStatus func(Status)
	// OnRelay names the relay that media flows through, each time that it starts
	// there. Streams start afresh then, and an earlier SSRC may come back. If the
	// media outran the news of a takeover, the true epoch may be higher than this one.
	OnRelay func(relay string, epoch uint64)
}

// Packet is an RTP packet as its publisher sent it. Without AllFormats, audio has
// lost any redundant copies. It is valid only during the callback.
type Packet struct {
	Member string
	Video  bool
	Codec  Codec // of Payload
	// Stream is the track and its encoding. Without AllTracks, the one video is always the Camera.
	Stream Stream

	SSRC      uint32
	Seq       uint16
	Timestamp uint32
	Marker    bool   // the last packet of a video frame
	Payload   []byte // part of RTP
	RTP       []byte // the whole packet

	Arrival time.Duration // on the clock of Now
	// MissedAt is when a later packet showed this one to be missing, or zero.
	MissedAt time.Duration
	// Resent says that it came as RTX.
	Resent bool
}

// Status is the state of a Client's media.
type Status int32

// A Client starts out Joining, and stays Closed.
const (
	Joining Status = iota
	Connected
	Reconnecting
	Closed
)

func (s Status) String() string {
	return [...]string{"joining", "connected", "reconnecting", "closed"}[s]
}

type (
	// Person is a connected member: Member, Name, Role, State, Tracks, Waiting, and what they are Denied.
	Person = protocol.Person
	// TrackState has the fields AudioMuted, VideoMuted, Screen and ScreenAudio.
	TrackState = protocol.State
	// Quality has a Level ("good", "fair", "poor" or "unknown"), and the figures behind it.
	Quality = protocol.Quality
	// Error is a relay's refusal, with a Code and a Message.
	Error = protocol.Error
)

// The codes of an Error that ends a stay.
const (
	CodeBadToken = protocol.CodeBadToken // forged, malformed or expired
	CodeNoRoom   = protocol.CodeNoRoom   // the room does not exist, or was deleted
	CodeRemoved  = protocol.CodeRemoved  // the member is not in the room
	CodeReplaced = protocol.CodeReplaced // the member joined from a newer client
	CodeFull     = protocol.CodeFull     // the cluster has no space for the lesson
	CodeNotOpen  = protocol.CodeNotOpen  // the room opens later, At that time
	CodeClosed   = protocol.CodeClosed   // the room's time is over
)
