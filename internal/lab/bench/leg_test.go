package bench

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/client/endpoint"
	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/srtp"
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/lab/link"
	"github.com/brightbay/brightrelay/internal/lab/report"
	"github.com/brightbay/brightrelay/internal/lab/standin"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/track"
	"github.com/brightbay/brightrelay/internal/transport"
)

const cameraSSRC = 7

// scripted is a pair with real legs and links, between which a test plays the relay.
type scripted struct {
	*pair
	publisher, viewer *leg
	delivered         [][]byte
	indexes           []uint64
}

func newScripted(t *testing.T) *scripted {
	t.Helper()
	s := &scripted{pair: newPair(t)}
	s.worker.thread = &thread{}
	for _, p := range s.people {
		p.down, p.up = p.access.NewPipes()
		*p.leg = leg{person: p, tap: tap{person: p, opened: make([]byte, udp.MaxDatagram)}}
		p.leg.Secured(transport.Keys{}, func(_ time.Duration, plain []byte, index uint64) {
			s.delivered, s.indexes = append(s.delivered, bytes.Clone(plain)), append(s.indexes, index)
		})
	}
	s.publisher, s.viewer = s.people[0].leg, s.people[1].leg
	s.publisher.Publishes([]track.Track{{Source: track.Camera, Encodings: []track.Encoding{{SSRC: cameraSSRC, RTX: cameraSSRC + 1}}}})
	return s
}

// videoPacket starts a keyframe if its number is 1.
func videoPacket(index uint64, size int) []byte {
	packet := wire.AppendRTPHeader(nil, wire.RTP{PayloadType: codec.VP8.PayloadType, Seq: uint16(index), SSRC: cameraSSRC})
	packet = append(packet, 0x10, byte(min(index-1, 1)), 0, 0)
	for len(packet) < size {
		packet = append(packet, byte(len(packet)))
	}
	return packet
}

func seal(plain []byte, index uint64) []byte {
	return srtp.NewSender(srtp.MasterKey{}).SealRTP(nil, plain[:wire.FixedHeaderSize], plain[wire.FixedHeaderSize:], index)
}

// publish takes a packet up the link, and returns it with the time of its arrival.
func (s *scripted) publish(index uint64, size int) (plain []byte, at time.Duration) {
	plain = videoPacket(index, size)
	s.publisher.SendRTP(seal(plain, index), plain)
	packet, _ := s.publisher.person.up.Receive(link.Never)
	datagram, holds := unpackUp(packet.Data)
	s.publisher.tap.toRelay(packet.Due, datagram, holds)
	return plain, packet.Due
}

func (s *scripted) forward(at time.Duration, datagram []byte) { s.viewer.fromRelay(at, datagram, nil) }

func TestTheTapsCatchEachWrongPacket(t *testing.T) {
	const size = 1200
	changed := func(packet []byte) []byte {
		packet[size/2]++ // where no parcel reaches
		return packet
	}
	for name, c := range map[string]struct {
		relay   func(s *scripted, plain []byte, at time.Duration)
		promise func(report.Promises) report.Promise
		words   string
	}{
		"a changed byte": {
			func(s *scripted, plain []byte, at time.Duration) { s.forward(at, seal(changed(plain), 2)) },
			func(p report.Promises) report.Promise { return p.Identical }, "not the publisher's",
		},
		"a damaged datagram": {
			func(s *scripted, plain []byte, at time.Duration) { s.forward(at, changed(seal(plain, 2))) },
			func(p report.Promises) report.Promise { return p.Identical }, "does not decrypt",
		},
		"a packet that is still on the uplink": {
			func(s *scripted, _ []byte, at time.Duration) {
				plain := videoPacket(3, size)
				s.publisher.SendRTP(seal(plain, 3), plain)
				s.forward(at, seal(plain, 3))
			},
			func(p report.Promises) report.Promise { return p.Identical }, "no such packet",
		},
		"an old resend": {
			func(s *scripted, plain []byte, at time.Duration) {
				for _, age := range []time.Duration{0, media.DefaultBudget.MaxAge, media.DefaultBudget.MaxAge + 1} {
					s.forward(at+age, seal(plain, 2))
				}
			},
			func(p report.Promises) report.Promise { return p.Age }, "resent at the age",
		},
		"one resend too many": {
			func(s *scripted, plain []byte, at time.Duration) {
				for range 2 + media.DefaultBudget.BurstBytes/(size+wire.TagSize) {
					s.forward(at, seal(plain, 2))
				}
			},
			func(p report.Promises) report.Promise { return p.Budget }, "bytes over",
		},
		"media after a removal": {
			func(s *scripted, plain []byte, at time.Duration) {
				s.viewer.person.removal = removal{asked: true, acknowledged: at}
				s.forward(at+1, seal(plain, 2))
			},
			func(p report.Promises) report.Promise { return p.Durable }, "after their removal",
		},
		"a start with no keyframe": {
			func(s *scripted, plain []byte, at time.Duration) {
				s.worker.fault(at, "n0")
				s.forward(at, seal(plain, 2))
			},
			func(p report.Promises) report.Promise { return p.Resume }, "does not start a keyframe",
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScripted(t)
			plain, at := s.publish(2, size)
			c.relay(s, plain, at)
			wantViolations(t, c.promise(s.judge()), 1, c.words)
		})
	}
}

func TestAViewerGetsAPacketsSizeEndsAndIndex(t *testing.T) {
	const start = wire.FixedHeaderSize + rtxWrapper + standin.ReadAtStart
	s := newScripted(t)
	for i, size := range []int{16, start + standin.ReadAtEnd - 1, start + standin.ReadAtEnd, start + standin.ReadAtEnd + 1, wire.MaxPacket} {
		index := uint64(65534 + i)
		plain, at := s.publish(index, size)
		s.forward(at, seal(plain, index))
		packet, _ := s.viewer.person.down.Receive(link.Never)
		s.viewer.toClient(packet)
		got, head, tail := s.delivered[i], min(start, size), size-standin.ReadAtEnd
		if len(got) != size || !bytes.Equal(got[:head], plain[:head]) || !bytes.Equal(got[tail:], plain[tail:]) || s.indexes[i] != index {
			t.Errorf("%d bytes under index %d came as %x under %d", size, index, got, s.indexes[i])
		}
	}
	if sent := s.viewer.person.access.Down.Stats().Bytes; sent < uint64(wire.MaxPacket) {
		t.Errorf("the link counted only %d bytes", sent)
	}
	wantViolations(t, s.judge().Identical, 0, "")
}

// upLeg puts a stand-in's media straight on their uplink.
type upLeg struct{ *leg }

func (l upLeg) WriteVideo(_ time.Duration, _ endpoint.Stream, _ uint32, _ bool, payload []byte) {
	l.Send(payload)
}
func (l upLeg) WriteAudio(_ time.Duration, _ uint32, _ uint8, payload []byte) { l.Send(payload) }

func TestPlayingInTurnsMovesNoDeparture(t *testing.T) {
	departures := func(turns bool) (times []time.Duration) {
		s := newScripted(t)
		p, period := s.publisher.person, tick
		if turns {
			period = s.worker.run.period()
		}
		p.leaveAt = standin.Never
		p.standin.Connect(upLeg{s.publisher})
		for now, end := s.worker.now+period, s.worker.now+time.Second; now <= end; now += period {
			p.catchUp(now-period+tick, now)
			for packet, ok := p.up.Receive(link.Never); ok; packet, ok = p.up.Receive(link.Never) {
				if times = append(times, packet.Due); packet.Due <= now {
					t.Fatalf("a packet of the turn at %v was to leave at %v", now, packet.Due)
				}
			}
		}
		if turns && period == tick {
			t.Error("a clean link allows no turns")
		}
		return times
	}
	if each, inTurns := departures(false), departures(true); len(each) < 100 || !slices.Equal(each, inTurns) {
		t.Errorf("%d packets left when played each tick, and %d in turns, or at other times", len(each), len(inTurns))
	}
}

func TestEachPacketLeavesOnceInTheFirstTickAfterItsTime(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	table, waiting := timetable{at: time.Second}, map[string]time.Duration{}
	for now := table.at; now < 10*time.Second; now += tick {
		if random.IntN(100) == 0 {
			now += 2 * timetableSlots * tick // a stall
		}
		send := func(d departure) {
			if due, ok := waiting[string(d.datagram)]; !ok || due > now {
				t.Fatalf("%q left at %v", d.datagram, now)
			}
			delete(waiting, string(d.datagram))
		}
		table.take(now, send)
		for i := range random.IntN(20) {
			due, name := table.horizon()-time.Duration(random.Int64N(int64((timetableSlots+2)*tick))), fmt.Sprint(now, i)
			table.add(due, departure{datagram: []byte(name)})
			waiting[name] = due
		}
		table.take(now, send)
		for name, due := range waiting {
			if due <= now {
				t.Fatalf("%q was due at %v, and still waits at %v", name, due, now)
			}
		}
	}
}

func TestATurnNeverOutlastsAnyLinksDelay(t *testing.T) {
	for text, want := range map[string]time.Duration{
		"rooms: [{name: a, people: [{count: 2, link: mobile15}]}]":                                                     longestPeriod,
		"links: {near: {delay: 5ms}}\nrooms: [{name: a, people: [{link: near}, {link: wifi2}]}]":                       2 * tick,
		"rooms: [{name: a, people: [{count: 2, link: wifi2}]}]\nevents: [{at: 0s, set_link: wifi2, to: {delay: 1ms}}]": tick,
		"shared: {campus: {down: 1Mbps}}\nrooms: [{name: a, people: [{count: 2, via: campus}]}]":                       tick,
	} {
		if got := (&run{network: link.NewNetwork(parse(t, "duration: 1s\n"+text))}).period(); got != want {
			t.Errorf("%s: a period of %v, want %v", text, got, want)
		}
	}
}
