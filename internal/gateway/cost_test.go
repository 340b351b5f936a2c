package gateway_test

import (
	"bytes"
	"fmt"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/pion/webrtc/v4/pkg/media/oggreader"
	"github.com/prometheus/procfs"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/egress/archive/archivetest"
)

// BenchmarkProgramsACore gives each of 30 programs a pair's lesson. The pair's voices are libopus's, at a browser's rate.
// In "busiest" all three talk without a pause. In "turns" each talks for a third of the time. Run it with -benchtime 1x.
func BenchmarkProgramsACore(b *testing.B) {
	const programs, seconds = 30, 12
	archivetest.Need(b, "ffmpeg")
	speech := func(format ...string) *exec.Cmd {
		const text = "flite=voice=rms:text='Let us check the answer together and then try a harder one',aloop=-1:200000"
		return exec.CommandContext(b.Context(), "ffmpeg", slices.Concat([]string{"-f", "lavfi", "-i", text, "-t", "4"}, format, []string{"-"})...)
	}
	answer, err := speech("-ar", "24000", "-f", "s16le").Output()
	must(b, err)
	packets := opusPackets(b, speech("-ar", "48000", "-c:a", "libopus", "-application", "voip", "-b:a", "64k", "-vbr", "constrained", "-page_duration", "20000", "-f", "ogg"))
	for name, turns := range map[string]int{"busiest": 1, "turns": 3} {
		b.Run(name, func(b *testing.B) {
			s := newSchool(b, 3)
			b.Setenv("GOMAXPROCS", "1")
			s = s.withGateway(b, fmt.Sprint("--max-programs=", programs))
			var aides []*program
			for n := range programs {
				room := fmt.Sprint("room", n)
				s.newRoom(b, room)
				for turn, member := range []string{"tom", "ann"} {
					person, err := client.Join(b.Context(), client.Config{URLs: s.URLs(), Token: s.token(b, room, member), Audio: true})
					must(b, err)
					b.Cleanup(person.Close)
					go talkInTurn(person, packets, turn, turns)
				}
				aides = append(aides, dial(b, s.url+"?rate=24000", s.token(b, room, "aide"), nil))
				aides[n].told(`"type":"joined"`)
			}
			for _, aide := range aides {
				for turn := range 4 {
					aide.say(slices.Concat(make([]byte, len(answer)*min(1, (turn+1)%turns)), answer)[:len(answer)])
				}
			}
			process, err := procfs.NewProc(s.gateway.PID())
			must(b, err)
			before, _ := process.Stat()
			began := time.Now()
			time.Sleep(seconds * time.Second)
			after, _ := process.Stat()
			share := (after.CPUTime() - before.CPUTime()) / time.Since(began).Seconds()
			// A gateway that is out of CPU would still show a whole core, but it would fall behind.
			var lags []int64
			for _, aide := range aides {
				aide.mu.Lock()
				for _, s := range aide.sounds {
					if s.arrived.After(began) {
						lags = append(lags, s.arrived.UnixMilli()-s.Captured)
					}
				}
				aide.mu.Unlock()
			}
			if slices.Sort(lags); len(lags) < programs*2*seconds*49 {
				b.Fatalf("only %d frames came", len(lags))
			}
			b.ReportMetric(float64(lags[len(lags)*99/100]), "p99-lag-ms")
			b.ReportMetric(programs/share, "programs/core")
			b.ReportMetric(float64(after.ResidentMemory())/programs/1e6, "MB/program")
		})
	}
}

func opusPackets(b *testing.B, ffmpeg *exec.Cmd) (packets [][]byte) {
	ogg, err := ffmpeg.Output()
	must(b, err)
	pages, _, err := oggreader.NewWith(bytes.NewReader(ogg))
	must(b, err)
	for page, _, err := pages.ParseNextPage(); err == nil; page, _, err = pages.ParseNextPage() {
		packets = append(packets, page)
	}
	return packets[1:201] // after the tags
}

func talkInTurn(person *client.Client, packets [][]byte, turn, turns int) {
	tick := time.NewTicker(20 * time.Millisecond)
	defer tick.Stop()
	for n := 0; person.Status() != client.Closed; n++ {
		packet := packets[n%len(packets)]
		if n/len(packets)%turns != turn%turns {
			packet = packet[:1]
		}
		_ = person.WriteAudio(uint32(960*n), 30, packet) // it is of a valid size
		<-tick.C
	}
}
