package sim

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/brightbay/brightrelay/internal/dataplane/srtp"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
)

func TestRolloverModelAcceptsWhatRealSRTPDoes(t *testing.T) {
	const ssrc = 7
	var accepted, refused int
	for seed := range uint64(400) {
		random, tryNext := rand.New(rand.NewPCG(seed, 0)), seed%2 == 0
		sender, receiver, model := srtp.NewSender(srtp.MasterKey{}), srtp.NewReceiver(srtp.MasterKey{}), rollovers{tryNext: tryNext}
		receiver.TryNextRollover = tryNext
		receiver.Expect(ssrc)
		index := random.Int64N(140_000)
		for range 10 {
			header := wire.AppendRTPHeader(nil, wire.RTP{SSRC: ssrc, Seq: uint16(index)})
			_, err := receiver.OpenRTP(nil, sender.SealRTP(nil, header, []byte("media"), uint64(index)))
			if got := model.decrypts(datagram{data: header, index: uint64(index)}); got != (err == nil) {
				t.Fatalf("seed %d, index %d: the model says %v, SRTP says %v", seed, index, got, err)
			}
			if errors.Is(err, srtp.ErrUnauthenticated) {
				refused++
			} else {
				accepted++
			}
			index += 1 + random.Int64N(40_000)
		}
	}
	if accepted < 500 || refused < 500 {
		t.Errorf("%d accepted, %d refused", accepted, refused)
	}
}

func TestIndexReusedWithAnotherHeaderIsNoticed(t *testing.T) {
	header := func(transportSeq uint16) []byte {
		return wire.AppendTransportSeq(wire.AppendRTPHeader(nil, wire.RTP{SSRC: 7, Seq: 1}), transportSeq)
	}
	var n nonces
	n.reused(header(1), 1)
	if n.reused(header(1), 1) || !n.reused(header(2), 1) || n.reused(header(2), 1+1<<16) {
		t.Error("wrong judgement")
	}
}
