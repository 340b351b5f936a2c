package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/lab/gate"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
	"github.com/brightbay/brightrelay/internal/lab/timed"
	"github.com/brightbay/brightrelay/internal/platform/wait"
)

// behindLink joins a member through a gateway of their own, whose way to the relays is an emulated link.
func (s *school) behindLink(t *testing.T, gates, room, member, link string) *program {
	g, err := gate.New(gate.Member{Directory: gates, Room: room, ID: member}, scenario.BuiltinLinks()[link], uint64(len(member)))
	must(t, err)
	t.Cleanup(func() { _ = g.Close() })
	g.Cut = func(url string) (up, down bool) {
		in, out := s.At(strings.TrimPrefix(url, "http://")).Routes(harness.Clients)
		return s.Blocked(in[0]), s.Blocked(out[0])
	}
	urls, err := g.URLs(s.URLs())
	must(t, err)
	return s.withGateway(t, "--url", strings.Join(urls, ",")).join(t, room, member)
}

func (s *school) ownerWithStandby(t *testing.T, room string) *harness.Node {
	for deadline := time.Now().Add(patience); time.Now().Before(deadline) && wait.Sleep(t.Context(), 50*time.Millisecond); {
		if record, err := s.Room(t.Context(), room); err == nil && record.Standby != "" {
			return s.Named(record.Owner)
		}
	}
	t.Fatal("the room has no standby")
	return nil
}

// The assistant's link loses 15% each way.
func TestAProgramResumesWithinThreeSeconds(t *testing.T) {
	timed.Test(t)
	for name, strike := range map[string]func(*school, *harness.Node){
		"killed": func(_ *school, n *harness.Node) { n.Kill() },
		"paused": func(_ *school, n *harness.Node) { n.Pause() },
		"cut off": func(s *school, n *harness.Node) {
			s.Cut(slices.Concat(n.Routes(append(n.Peers(), harness.Clients)...))...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			gates := t.TempDir()
			s := newSchool(t, 3, "--link-gates", gates)
			s.newRoom(t, "maths")
			ann, aide := s.behindLink(t, gates, "maths", "ann", "clean"), s.behindLink(t, gates, "maths", "aide", "mobile15")
			ann.say(tone(300, 100, 16_000))
			aide.say(tone(600, 100, 16_000))
			ann.hears("aide")
			aide.hears("ann")
			owner, struck := s.ownerWithStandby(t, "maths"), time.Now()
			strike(s, owner)
			inForce := time.Now().Add(100 * time.Millisecond) // capture times are late by the path
			aide.send(`{"type": "send", "text": "through the fault"}`)
			ann.told("through the fault")
			time.Sleep(time.Until(struck.Add(4 * time.Second)))
			for speaker, listener := range map[string]*program{"ann": aide, "aide": ann} {
				listener.hears(speaker)
				// It has resumed with the first sound from after the fault that no long gap follows.
				// A burst of loss and the wait for its repair leave up to 520 ms with no fault. So that a stutter does not pass, frames are counted too.
				const longGap = 750 * time.Millisecond
				var resumed time.Duration
				var last time.Time
				var inFourthSecond int
				for _, s := range listener.heard(speaker, struck) {
					if s.Captured < inForce.UnixMilli() {
						continue
					} else if s.arrived.Sub(last) > longGap {
						resumed = s.arrived.Sub(struck)
					}
					if last = s.arrived; (s.Captured-struck.UnixMilli())/1000 == 3 {
						inFourthSecond++
					}
				}
				result := fmt.Sprintf("%s is heard again after %v, and in %d frames of the fourth second's 50", speaker, resumed, inFourthSecond)
				if t.Log(result); resumed > 3*time.Second || inFourthSecond < 25 {
					timed.Missed(t, "%s", result)
				}
			}
		})
	}
}

func TestClearStopsSpeechWithinATenthOfASecond(t *testing.T) {
	timed.Test(t)
	s := newSchool(t, 1).withGateway(t)
	s.newRoom(t, "maths")
	ann, aide := s.join(t, "maths", "ann"), dial(t, s.url+"?rate=48000", s.token(t, "maths", "aide"), nil)
	aide.say(tone(600, 110, 48_000))
	ann.hears("aide")
	cleared := time.Now()
	aide.send(`{"type": "clear"}`)
	time.Sleep(time.Second)
	var lasted time.Duration
	for _, s := range ann.heard("aide", cleared) {
		lasted = s.arrived.Sub(cleared)
	}
	if t.Log("speech lasted", lasted); lasted > 100*time.Millisecond {
		timed.Missed(t, "speech went on for %v", lasted)
	}
	// The silence comes as time passes, and not with the packet that a pause has every 400 ms.
	ann.mu.Lock()
	defer ann.mu.Unlock()
	for i, s := range ann.sounds[1:] {
		if gap := s.arrived.Sub(ann.sounds[i].arrived); s.arrived.After(cleared) && gap > 300*time.Millisecond {
			timed.Missed(t, "no silence came for %v", gap)
		}
	}
}

func TestAProgramsVoiceCarriesCopiesToALossyListener(t *testing.T) {
	t.Parallel()
	gates := t.TempDir()
	s := newSchool(t, 1, "--link-gates", gates).withGateway(t)
	s.newRoom(t, "maths")
	g, err := gate.New(gate.Member{Directory: gates, Room: "maths", ID: "ann"}, scenario.BuiltinLinks()["mobile15"], 1)
	must(t, err)
	defer g.Close()
	urls, err := g.URLs(s.URLs())
	must(t, err)
	copied := make(chan struct{}, 1)
	ann, err := client.Join(t.Context(), client.Config{URLs: urls, Token: s.token(t, "maths", "ann"), AllFormats: true, OnPacket: func(p *client.Packet) {
		if len(p.RTP) > 3*len(p.Payload)+40 && len(copied) == 0 {
			copied <- struct{}{}
		}
	}})
	must(t, err)
	defer ann.Close()
	s.join(t, "maths", "aide").say(tone(600, 100, 16_000))
	select {
	case <-copied:
	case <-time.After(patience):
		t.Error("no packet had copies")
	}
}
