package gateway_test

import (
	"bytes"
	"net"
	"net/netip"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/egress/archive/archivetest"
	"github.com/brightbay/brightrelay/internal/lab/apart"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/link"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
)

const lan = "192.0.2.1"

// inOwnNetwork reports whether the test runs there, and else runs it there. GStreamer looks for routers by UPnP, and cannot send to a loopback address.
func inOwnNetwork(t *testing.T) (inside bool, output string) {
	archivetest.Need(t, "ffmpeg-whip")
	archivetest.Need(t, "gst-inspect-1.0")
	if apart.Role() == "" {
		return false, apart.InOwnNetwork(t)
	}
	addLAN(t)
	return true, ""
}

func addLAN(t testing.TB) {
	if devices, _ := net.Interfaces(); len(devices) > 1 {
		t.Skip("it needs a network of its own")
	}
	ip := exec.Command("ip", "-batch", "-")
	ip.Stdin = strings.NewReader("link set lo up\nlink add lan0 type veth peer name lan1\naddress add " + lan + "/24 dev lan0\nlink set lan0 up\nlink set lan1 up\n")
	if said, err := ip.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	eventually(t, "a carrier", func() bool {
		device, err := net.InterfaceByName("lan0")
		return err == nil && device.Flags&net.FlagRunning != 0
	})
}

// Each command line takes the URL and the token. The first is the manual's, with a picture and a tone in place of a file.
var (
	ffmpeg = ffmpegWith("-re", "-pix_fmt yuv420p -tune zerolatency -g 30")
	// gstreamer sends parameter sets only at its start and on request, in packets that are too large to pass on, under payload types of its own.
	gstreamer    = gstreamerWith("x264enc tune=zerolatency speed-preset=ultrafast bitrate=600 key-int-max=3000 ! video/x-h264,stream-format=avc ! rtph264pay pt=100 mtu=1450", "H264")
	gstreamerVP8 = gstreamerWith("vp8enc deadline=1 cpu-used=16 target-bitrate=600000 keyframe-max-dist=3000 ! rtpvp8pay pt=100", "VP8")
)

type commandLine func(url, token string) []string

func ffmpegWith(input, video string) commandLine {
	return func(url, token string) []string {
		return strings.Fields("ffmpeg-whip -nostdin -v warning " + input + " -f lavfi -i testsrc2=640x360:30 " + input + " -f lavfi -i sine=440:r=48000 " +
			"-c:v libx264 -preset ultrafast -b:v 800k " + video + " -c:a libopus -ac 2 -f whip -authorization " + token + " " + url)
	}
}

func gstreamerWith(encoder, name string) commandLine {
	return func(url, token string) []string {
		return []string{
			"/usr/bin/python3", "testdata/gstreamer.py", url, token,
			"audiotestsrc is-live=true ! audioconvert ! opusenc ! rtpopuspay pt=98 ! queue ! application/x-rtp,media=audio,encoding-name=OPUS,payload=98",
			"videotestsrc is-live=true horizontal-speed=4 ! video/x-raw,format=I420,width=640,height=360,framerate=30/1 ! " + encoder +
				" ! queue ! application/x-rtp,media=video,payload=100,encoding-name=" + name,
		}
	}
}

// studio is a school whose gateway takes its sources' media over an emulated link, or a perfect one.
type studio struct {
	*school
	endpoint string
	uplink   *link.Link
	up       link.Config
}

func (s *school) withStudio(t testing.TB, linkName string, args ...string) *studio {
	var down, up link.Config
	if linkName != "" {
		down, up = link.Resolve(scenario.BuiltinLinks()[linkName], 1.5e6, 1.5e6)
	}
	access := link.NewAccess(down, up, uint64(time.Now().UnixNano()), 0)
	studio := s.withStudioBehind(t, func(gateway string) string {
		proxy, err := link.ListenUDP(lan+":0", gateway, link.Path{Access: access})
		must(t, err)
		t.Cleanup(func() { _ = proxy.Close() })
		return proxy.Addr().String()
	}, args...)
	studio.uplink, studio.up = access.Up, up
	return studio
}

// sparingFirstCheck lets the source's first datagram through. Once in 300 starts at 15% loss, GStreamer would give up before any had reached the gateway.
func (s *studio) sparingFirstCheck(t testing.TB) *studio {
	lossless := s.up
	lossless.Loss = 0
	s.uplink.Set(lossless)
	go func() {
		for s.uplink.Stats().Packets == 0 && t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
		s.uplink.Set(s.up)
	}()
	return s
}

// withStudioBehind takes a function that starts a proxy for an address, and returns the proxy's.
func (s *school) withStudioBehind(t testing.TB, proxy func(gateway string) string, args ...string) *studio {
	at, err := harness.ReservePort()
	must(t, err)
	own := *s
	own.gateway, err = s.StartGateway(t.Context(), at, append(args, "--plain-http", "--public-address", proxy(at.String()))...)
	must(t, err)
	t.Cleanup(own.gateway.Stop)
	return &studio{school: &own, endpoint: "http://" + at.String() + "/v1/whip"}
}

// outage is a proxy for one source. From the first datagram that begins it, it loses all, both ways, for longer than libnice tries a check.
func outage(t testing.TB, begins func(datagram []byte, up bool) bool) func(gateway string) string {
	const lasts = 2500 * time.Millisecond
	return func(gateway string) string {
		socket, err := net.ListenPacket("udp", lan+":0")
		must(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		go func() {
			var source net.Addr
			var began time.Time
			far := net.UDPAddrFromAddrPort(netip.MustParseAddrPort(gateway))
			for buffer := make([]byte, 2000); ; {
				size, from, err := socket.ReadFrom(buffer)
				if err != nil {
					return
				}
				to, up := source, from.String() != gateway
				if up {
					source, to = from, far
				}
				if began.IsZero() && begins(buffer[:size], up) {
					began = time.Now()
				}
				if time.Since(began) > lasts {
					_, _ = socket.WriteTo(buffer[:size], to) // a failure is a loss
				}
			}
		}()
		return socket.LocalAddr().String()
	}
}

// logs waits for the gateway to say something of a room.
func (s *studio) logs(t testing.TB, room, words string) {
	t.Helper()
	eventually(t, "a log line with "+words, func() bool { return strings.Contains(strings.Join(s.logged(room), ""), words) })
}

func (s *studio) logged(room string) []string {
	return slices.DeleteFunc(strings.Split(s.gateway.Log(), "\n"), func(line string) bool {
		return !strings.Contains(line, `"`+room+`"`) && !strings.Contains(line, "refused")
	})
}

// encoder is a running source.
type encoder struct {
	*exec.Cmd
	ended chan struct{}
}

func (s *studio) publish(t testing.TB, line commandLine, query, room, member string) *encoder {
	args := line(s.endpoint+query, s.token(t, room, member))
	e := &encoder{exec.CommandContext(t.Context(), args[0], args[1:]...), make(chan struct{})}
	var said bytes.Buffer
	e.Stdout, e.Stderr, e.SysProcAttr = &said, &said, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(t, e.Start())
	go func() { _ = e.Wait(); close(e.ended) }() // most are killed
	t.Cleanup(func() {
		if <-e.ended; t.Failed() {
			t.Logf("%s as %s said:\n%.2000s\nThe gateway: %q", args[0], member, said.String(), s.logged(room))
		}
	})
	return e
}

type seenFrame struct {
	client.Frame
	at    time.Time
	relay string
}

// viewer keeps every frame of a lesson.
type viewer struct {
	*client.Client
	mu     sync.Mutex
	frames []seenFrame
	people []client.Person
}

func (s *school) watch(t testing.TB, urls []string, room, member string) *viewer {
	v := new(viewer)
	var err error
	var relay string
	v.Client, err = client.Join(t.Context(), client.Config{
		URLs: urls, Token: s.token(t, room, member), MoreSources: true, PlaysH264: true,
		OnRelay: func(id string, _ uint64) { relay = id },
		OnFrame: func(f *client.Frame) {
			v.mu.Lock()
			defer v.mu.Unlock()
			v.frames = append(v.frames, seenFrame{*f, time.Now(), relay})
			v.frames[len(v.frames)-1].Data = bytes.Clone(f.Data)
		},
		OnPeople: func(people []client.Person) {
			v.mu.Lock()
			defer v.mu.Unlock()
			v.people = people
		},
	})
	must(t, err)
	t.Cleanup(v.Close)
	return v
}

func (v *viewer) since(after time.Time, member string, source client.Source) []seenFrame {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(v.frames), func(f seenFrame) bool { return f.Member != member || f.Stream.Track != source || !f.at.After(after) })
}

func (v *viewer) lists(member string) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.ContainsFunc(v.people, func(p client.Person) bool { return p.Member == member })
}

// gets waits for fifteen more frames of each source.
func (v *viewer) gets(t testing.TB, member string, sources ...client.Source) {
	t.Helper()
	now := time.Now()
	for _, source := range sources {
		eventually(t, member+"'s "+string(source), func() bool { return len(v.since(now, member, source)) >= 15 })
	}
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("waited in vain for", what)
		}
	}
}

// decodes fails unless a real decoder takes every frame of an H.264 video without a complaint.
func decodes(t testing.TB, frames []seenFrame) {
	t.Helper()
	var stream bytes.Buffer
	for _, f := range frames {
		stream.Write(f.Data)
	}
	decoder := exec.Command("ffmpeg-whip", strings.Fields("-v error -err_detect explode -f h264 -i - -fps_mode passthrough -s 2x2 -pix_fmt gray -f rawvideo -")...)
	var complaints bytes.Buffer
	decoder.Stdin, decoder.Stderr = &stream, &complaints
	if pictures, err := decoder.Output(); err != nil || complaints.Len() > 0 || len(pictures) != 4*len(frames) {
		t.Errorf("%d of %d frames were decoded: %v %.500s", len(pictures)/4, len(frames), err, complaints.String())
	}
}
