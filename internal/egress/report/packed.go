package report

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/track"
)

// packed holds samples as varints, in a sixth of their size and with nothing for the collector to scan. It is never stored or sent.
type packed []byte

// lossScale keeps every digit that quality.Round does.
const lossScale = 1e4

func integersOf(s *quality.Sample) [25]*int {
	sent := s.Sent.Causes()
	return [...]*int{
		&s.DurationMS, &s.EstimateBps, &s.UplinkEstimateBps, &s.MediaBps, &s.ResentBps, &s.RTTMS, &s.QueueDelayMS, &s.PacerDelayMS, &s.TokenBytes,
		&s.Resends, &s.Refusals, &s.KeyframeRequests, &s.PausedStreams, &s.SilentMS, &s.Freezes, &s.FrozenMS, &s.ConcealedMS,
		sent[0], sent[1], sent[2], sent[3], sent[4], sent[5], sent[6], sent[7],
	}
}

// The faults follow these flags.
const sendsVideo, byTURN, waiting, unmeasured, lossUnknown, faultsShift = 1, 2, 4, 8, 16, 5

func (p packed) append(s quality.Sample) packed {
	flags := int64(s.Faults) << faultsShift
	if s.Unmeasured {
		flags |= unmeasured
	}
	if s.LossUnknown {
		flags |= lossUnknown
	}
	if s.SendsVideo {
		flags |= sendsVideo
	}
	if s.Transport == "turn" {
		flags |= byTURN
	}
	if s.Waiting {
		flags |= waiting
	}
	for _, value := range [...]int64{s.Time.UnixMilli(), int64(math.Round(s.Loss * lossScale)), int64(math.Round(s.UplinkLoss * lossScale)), flags} {
		p = binary.AppendVarint(p, value)
	}
	for _, field := range integersOf(&s) {
		p = binary.AppendVarint(p, int64(*field))
	}
	return append(binary.AppendVarint(p, int64(len(s.NotSentTo))), s.NotSentTo...)
}

func (p packed) unpack(relay string) (samples []quality.Sample) {
	next := func() int64 {
		value, size := binary.Varint(p)
		p = p[size:]
		return value
	}
	for len(p) > 0 {
		s := quality.Sample{
			Time: time.UnixMilli(next()).UTC(), Loss: float64(next()) / lossScale, UplinkLoss: float64(next()) / lossScale, Relay: relay, Transport: "udp",
		}
		flags := next()
		s.Waiting, s.Unmeasured, s.Faults = flags&waiting != 0, flags&unmeasured != 0, track.Faults(flags>>faultsShift)
		s.LossUnknown = flags&lossUnknown != 0
		if s.SendsVideo = flags&sendsVideo != 0; flags&byTURN != 0 {
			s.Transport = "turn"
		}
		for _, field := range integersOf(&s) {
			*field = int(next())
		}
		size := next()
		s.NotSentTo, p = quality.IDs(p[:size]), p[size:]
		samples = append(samples, s)
	}
	return samples
}
