package repair

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestPacketsThatArriveInOrderGetNoRecord(t *testing.T) {
	var d deliveries
	for seq := range int64(1000) {
		if d.addSent(time.Hour, time.Hour, 0); seq >= 20 && !d.confirmOldest(seq-20) {
			t.Fatal(seq-20, "is not plain")
		}
	}
	if len(d.records) > 0 {
		t.Error(len(d.records), "records were made")
	}
}

func TestDeliveriesAgreeWithARecordForEveryPacket(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var d deliveries
	var want []delivery
	check := func(seq int64, got *delivery) {
		t.Helper()
		if got == nil && want[seq].state != delivered || got != nil && *got != want[seq] {
			t.Fatalf("%d has %+v, want %+v", seq, got, want[seq])
		}
	}
	for now := time.Hour; now < time.Hour+100*time.Second; now += ms {
		seq := d.first + random.Int64N(d.end-d.first+1)
		switch n := random.IntN(100); {
		case n < 50:
			born, number := now-time.Duration(1)<<random.IntN(34), uint16(random.Uint32())
			want = append(want, delivery{seq: d.end, sentAt: now, transportSeq: number, state: sent, last: FirstCopy, flying: FirstCopy})
			if d.addSent(now, born, number); d.plainFrom < d.end && d.plainAt(d.end-1).born() != born {
				t.Fatal("a plain packet has lost its age of", now-born)
			}
		case n < 94:
			if seq = d.plainFrom; d.confirmOldest(seq) {
				want[seq] = delivery{seq: seq, state: delivered, last: FirstCopy}
			}
		case n < 95:
			want = append(want, delivery{seq: d.end, state: awaited})
			d.addUnsent(awaited)
		case n < 96:
			d.forgetBefore(seq)
		case n < 97:
			end := seq + random.Int64N(60)
			records := d.recordAll(seq, end)
			for i := range min(end, d.end) - seq {
				check(seq+i, &records[i])
				records[i].state, want[seq+i].state = skipped, skipped
			}
		case d.has(seq):
			check(seq, d.record(seq))
		}
	}
}
