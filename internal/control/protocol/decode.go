package protocol

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
)

// fields returns where each field of the message's type goes, by its name.
func (m *Message) fields(fromClient bool) map[string]any {
	switch m.Type {
	case TypeAnswer:
		return map[string]any{"id": &m.ID, "sdp": &m.SDP, "standbys": &m.Standbys}
	case TypeHello:
		return map[string]any{"sdp": &m.SDP}
	case TypeState:
		m.State = new(State) // a missing one is all false
		return map[string]any{"state": m.State}
	case TypeView:
		return map[string]any{"views": &m.Views}
	case TypeComplain:
		return map[string]any{"epoch": &m.Epoch, "id": &m.ID}
	case TypeSwitched, TypeLeave:
		return map[string]any{"epoch": &m.Epoch}
	case TypePing:
		return map[string]any{"id": &m.ID}
	case TypeValue:
		return map[string]any{"value": &m.Value}
	case TypePlayback:
		return map[string]any{"playback": &m.Playback}
	case TypeScreenLost:
		return map[string]any{"seq": &m.Seq, "member": &m.Member}
	case TypeReopen:
		return map[string]any{"relay": &m.Relay}
	default:
		if fromClient {
			return nil
		}
		return m.relaysFields()
	}
}

func (m *Message) relaysFields() map[string]any {
	switch m.Type {
	case TypeRoute:
		return map[string]any{"route": &m.Route}
	case TypeWelcome:
		return map[string]any{"relay": &m.Relay, "room": &m.Room, "member": &m.Member, "connection": &m.Connection, "ice_servers": &m.ICEServers, "time": &m.Time}
	case TypeOffer:
		return map[string]any{
			"id": &m.ID, "sdp": &m.SDP, "publish": &m.Publish, "tracks": &m.Tracks, "streams": &m.Streams, "standbys": &m.Standbys,
			"relay": &m.Relay, "connection": &m.Connection, "ice_servers": &m.ICEServers,
		}
	case TypeRoster:
		return map[string]any{"people": &m.People, "waiting": &m.Waiting, "lesson": &m.Lesson}
	case TypePaused, TypeResumed:
		return map[string]any{"member": &m.Member, "track": &m.Track}
	case TypeQuality:
		return map[string]any{"quality": &m.Quality}
	case TypeNeeds:
		return map[string]any{"needs": &m.Needs}
	case TypeToken:
		return map[string]any{"token": &m.Token}
	case TypePong:
		return map[string]any{"id": &m.ID}
	case TypeCheck:
		return map[string]any{"check": &m.Check, "ice_servers": &m.ICEServers, "error": &m.Error}
	case TypeError:
		return map[string]any{"error": &m.Error}
	default:
		return nil
	}
}

// Decode parses a message of either side, and checks that it has the object that its type needs.
// It reads only that type's fields, so unknown types and fields pass, and either side may be the newer.
func Decode(data []byte) (Message, error) {
	m, err := decode(data, false)
	if err == nil && (m.Type == TypeRoute && m.Route == nil || m.Type == TypeQuality && m.Quality == nil || m.Type == TypeError && m.Error == nil) {
		return Message{}, fmt.Errorf("a %[1]s message needs the field %[1]q", m.Type)
	}
	return m, err
}

// DecodeFromClient is Decode for a relay, to which its own types are unknown ones.
func DecodeFromClient(data []byte) (Message, error) { return decode(data, true) }

func decode(data []byte, fromClient bool) (Message, error) {
	var m Message
	var given map[string]json.RawMessage
	if err := json.Unmarshal(data, &given); err != nil {
		return Message{}, fmt.Errorf("not a JSON message: %w", err)
	}
	if json.Unmarshal(given["type"], &m.Type) != nil || m.Type == "" {
		return Message{}, errors.New(`the message has no "type"`)
	}
	for name, field := range m.fields(fromClient) {
		value := given[name]
		if value == nil {
			continue
		}
		// An element of three bytes would take a hundred, so they are counted first.
		var elements []struct{}
		if fromClient && value[0] == '[' && bytes.Count(value, []byte{','}) >= MaxViews {
			if _ = json.Unmarshal(value, &elements); len(elements) > MaxViews {
				return Message{}, fmt.Errorf("%q may have at most %d elements", name, MaxViews)
			}
		}
		if err := json.Unmarshal(value, field); err != nil {
			return Message{}, fmt.Errorf("the field %q: %w", name, err)
		}
	}
	if err := checkViews(m.Views); err != nil {
		return Message{}, err
	}
	return m, nil
}
