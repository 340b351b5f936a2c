package gateway_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pion/stun/v4"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/lab/timed"
)

// newStudioRoom has the tutor tom, and a student for each source.
func (s *school) newStudioRoom(t testing.TB, id string, sources ...string) {
	members := []client.Member{{ID: "tom", Role: client.Tutor}}
	for _, source := range sources {
		members = append(members, client.Member{ID: source})
	}
	_, err := s.PutRoom(t.Context(), id, client.RoomChange{Members: members})
	must(t, err)
}

func TestRealSourcesPublishByWHIP(t *testing.T) {
	if inside, _ := inOwnNetwork(t); !inside {
		return
	}
	clean := newSchool(t, 1).withStudio(t, "")
	run := func(name string, test func(t *testing.T, room string, tom *viewer)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			room := strings.ReplaceAll(name, " ", "-")
			clean.newStudioRoom(t, room, "obs")
			test(t, room, clean.watch(t, clean.URLs(), room, "tom"))
		})
	}
	for name, line := range map[string]commandLine{"ffmpeg": ffmpeg, "GStreamer": gstreamer} {
		run(name+" obeys a tutor", func(t *testing.T, room string, tom *viewer) {
			clean.publish(t, line, "", room, "obs")
			sends := func(after string, wanted ...client.Source) {
				t.Helper()
				time.Sleep(300 * time.Millisecond) // for what was on its way
				now := time.Now()
				tom.gets(t, "obs", wanted...)
				time.Sleep(500 * time.Millisecond)
				for _, each := range []client.Source{client.Microphone, client.Camera} {
					if !slices.Contains(wanted, each) && len(tom.since(now, "obs", each)) > 0 {
						t.Errorf("after %s, its %s goes on", after, each)
					}
				}
			}
			sends("its start", client.Microphone, client.Camera)
			must(t, tom.Allow(t.Context(), "obs", client.Camera))
			sends("a mute", client.Camera)
			must(t, tom.Allow(t.Context(), "obs", client.Camera, client.Microphone))
			sends("the mute's end", client.Camera)
			must(t, tom.SendBack(t.Context(), "obs"))
			sends("being sent to wait")
			must(t, tom.Admit(t.Context(), "obs"))
			sends("its admission", client.Microphone, client.Camera)
			must(t, tom.Remove(t.Context(), "obs"))
			sends("its removal")
			decodes(t, tom.since(time.Time{}, "obs", client.Camera))
			clean.logs(t, room, `"code":"removed"`)
		})
		run(name+" leaves", func(t *testing.T, room string, tom *viewer) {
			source := clean.publish(t, line, "?source=screen", room, "obs")
			tom.gets(t, "obs", client.Screen, client.ScreenAudio)
			must(t, source.Process.Signal(os.Interrupt))
			clean.logs(t, room, `"code":"left"`)
			eventually(t, "a roster without it", func() bool { return !tom.lists("obs") })
		})
	}
	nominates := func(datagram []byte) bool {
		var check stun.Message
		return stun.Decode(datagram, &check) == nil && check.Contains(stun.AttrUseCandidate)
	}
	var nominated bool
	for name, begins := range map[string]func(datagram []byte, up bool) bool{
		"its first reply": func(_ []byte, up bool) bool { return !up },
		"its nomination":  func(datagram []byte, _ bool) bool { return nominates(datagram) },
		"the reply to its nomination": func(datagram []byte, up bool) bool {
			nominated = nominated || nominates(datagram)
			return nominated && !up
		},
	} {
		run("GStreamer outlasts a loss of "+name, func(t *testing.T, room string, tom *viewer) {
			clean.withStudioBehind(t, outage(t, begins)).publish(t, gstreamer, "", room, "obs")
			tom.gets(t, "obs", client.Camera, client.Microphone)
		})
	}
	run("VP8", func(t *testing.T, room string, tom *viewer) {
		clean.publish(t, gstreamerVP8, "", room, "obs")
		if tom.gets(t, "obs", client.Camera, client.Microphone); tom.since(time.Time{}, "obs", client.Camera)[0].Codec != client.VP8 {
			t.Error("its frames are not VP8")
		}
		eventually(t, "word that its late sound is no mute", func() bool {
			tom.mu.Lock()
			defer tom.mu.Unlock()
			return slices.ContainsFunc(tom.people, func(p client.Person) bool { return p.Member == "obs" && p.State.SteadySound })
		})
	})
	for name, bad := range map[string]struct {
		line  commandLine
		words string
	}{
		"a file at full speed": {ffmpegWith("", "-pix_fmt yuv420p -tune zerolatency -qp 10"), "too_fast"},
		"full colour":          {ffmpegWith("-re", "-pix_fmt yuv444p -tune zerolatency"), "yuv420p"},
		"B-frames":             {gstreamerWith("x264enc speed-preset=superfast rc-lookahead=4 bframes=2 b-adapt=false ! rtph264pay pt=100", "H264"), "B-frames"},
	} {
		run(name, func(t *testing.T, room string, _ *viewer) {
			clean.publish(t, bad.line, "", room, "obs")
			clean.logs(t, room, bad.words)
		})
	}
}

// The sources' links lose 15% each way, and so does the viewer's.
func TestASourceResumesWithinThreeSeconds(t *testing.T) {
	timed.Test(t)
	const missed = "MISSED"
	if inside, output := inOwnNetwork(t); !inside {
		for line := range strings.Lines(output) {
			if strings.Contains(line, missed) {
				timed.Missed(t, "%s", line)
			}
		}
		t.Log(output)
		return
	}
	for name, strike := range strikes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			gates := t.TempDir()
			s := newSchool(t, 3, "--link-gates", gates)
			s.newStudioRoom(t, "maths", "ffmpeg", "gstreamer")
			tom := s.watch(t, s.urlsBehind(t, gates, "maths", "tom", "mobile15"), "maths", "tom")
			sources := map[string]commandLine{"ffmpeg": ffmpeg, "gstreamer": gstreamer}
			for member, line := range sources {
				s.withStudio(t, "mobile15", "--url", strings.Join(s.urlsBehind(t, gates, "maths", member, "clean"), ",")).sparingFirstCheck(t).publish(t, line, "", "maths", member)
			}
			for member := range sources {
				tom.gets(t, member, client.Camera, client.Microphone)
			}
			owner, struck := s.ownerWithStandby(t, "maths"), time.Now()
			strike(s, owner)
			time.Sleep(time.Until(struck.Add(5 * time.Second)))
			for member := range sources {
				for _, source := range []client.Source{client.Camera, client.Microphone} {
					tom.gets(t, member, source)
					frames := slices.DeleteFunc(tom.since(struck, member, source), func(f seenFrame) bool { return f.relay == owner.Name })
					if len(frames) == 0 || !frames[0].Keyframe {
						t.Fatalf("%s's %s did not start afresh on another relay", member, source)
					}
					result := fmt.Sprintf("%s's %s is back after %v, with %d frames since", member, source, frames[0].at.Sub(struck), len(frames))
					if frames[0].at.Sub(struck) > 3*time.Second || len(frames) < 30 {
						result = missed + ": " + result
					}
					t.Log(result)
				}
				decodes(t, tom.since(time.Time{}, member, client.Camera))
			}
			// ffmpeg resends no sound. The viewer's own link breaks it once or twice.
			if breaks := slices.DeleteFunc(tom.since(time.Time{}, "ffmpeg", client.Microphone), func(f seenFrame) bool { return f.Follows }); len(breaks) < 10 {
				t.Errorf("the viewer knows of %d breaks in ffmpeg's sound", len(breaks))
			}
		})
	}
}

func TestGStreamerOutlastsALossOfItsFirstChecks(t *testing.T) {
	t.Parallel()
	if inside, _ := inOwnNetwork(t); !inside {
		return
	}
	s := newSchool(t, 1).withStudioBehind(t, outage(t, func([]byte, bool) bool { return true }))
	s.newStudioRoom(t, "maths", "obs")
	tom := s.watch(t, s.URLs(), "maths", "tom")
	s.publish(t, gstreamer, "", "maths", "obs")
	plays := func() bool { return len(tom.since(time.Time{}, "obs", client.Camera)) > 0 }
	eventually(t, "a picture or the session's end", func() bool {
		return plays() || strings.Contains(strings.Join(s.logged("maths"), ""), `"code":"silent"`)
	})
	knownbug.Tolerate(t, "gstreamer-never-nominates", func(t testing.TB) {
		if !plays() {
			t.Error("it never started")
		}
	})
}

// BenchmarkLossySource starts a source again and again, on a link that loses 15% each way. It needs a network of its own: run it under `unshare -n`.
func BenchmarkLossySource(b *testing.B) {
	addLAN(b)
	s := newSchool(b, 1)
	for name, line := range map[string]commandLine{"ffmpeg": ffmpeg, "gstreamer": gstreamer} {
		b.Run(name, func(b *testing.B) {
			const watched, frameTime = 15 * time.Second, time.Second / 30
			var failed, starts, pictures, sounds, frozen, runs float64
			for b.Loop() {
				runs++
				room := fmt.Sprint(name, time.Now().UnixNano())
				s.newStudioRoom(b, room, "obs")
				tom, began := s.watch(b, s.URLs(), room, "tom"), time.Now()
				source := s.withStudio(b, "mobile15").publish(b, line, "", room, "obs")
				time.Sleep(watched + 5*time.Second)
				_ = source.Process.Kill() // it may have ended
				all, last := tom.since(began, "obs", client.Camera), began.Add(5*time.Second)
				if len(all) == 0 {
					failed++
					continue
				}
				starts += all[0].at.Sub(began).Seconds()
				sounds += float64(len(tom.since(last, "obs", client.Microphone)))
				for _, f := range tom.since(last, "obs", client.Camera) {
					if gap := f.at.Sub(last); gap > 500*time.Millisecond {
						frozen += gap.Seconds()
					}
					pictures, last = pictures+1, f.at
				}
			}
			seconds := (runs - failed) * watched.Seconds()
			b.ReportMetric(failed, "failed")
			b.ReportMetric(starts/(runs-failed), "s-to-start")
			b.ReportMetric(100*pictures*frameTime.Seconds()/seconds, "%pictures")
			b.ReportMetric(100*sounds/50/seconds, "%sound")
			b.ReportMetric(100*frozen/seconds, "%in-gaps-over-500ms")
		})
	}
}
