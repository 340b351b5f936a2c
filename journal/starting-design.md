# The decisions made before any code

These came with the design. The evidence is from measurements made beforehand, on other hardware (an AMD
EPYC machine), and from reading other relays. Each entry says what building it showed.

**Standard WebRTC, and nothing rewritten.** The first promise is byte identity, so SSRCs and sequence numbers
pass through and the relay makes the offer. Chromium 156 and Firefox played such streams with signalled SSRCs
and no `mid`. The known price: a gap above 32,768 packets or a lost start across the wrap kills SRTP, and two
publishers may pick one SSRC. All three were paid; see [srtp-rollover.md](srtp-rollover.md).

**pion's protocol libraries, but not its PeerConnection or interceptors.** Its estimator and NACK responder read
the wall clock, start goroutines, and make 6 allocations a packet between them; its feedback parser makes 28 a
report. We went further and wrote the RTP and RTCP parsing too, tested against pion's.

**A media core with no socket, clock, lock or goroutine.** This paid most. `sim` plays 30 s of 472 streams in
1.4 s, so the repair policy could be searched over about 800 runs. The simulator and real sockets then agreed:
5.62% against 5.68% late frames on one file.

**One thread per shard, batched I/O, 5 ms ticks.** A bare forwarder spent 82% of its CPU in the kernel, and
reached 1,280 streams a core with GSO at 5 ms, against 950 at 1 ms without. The best peer reached 334.

**History once per published stream.** A copy per subscriber would be 750 MB a relay for one second. We keep one
log of 16 KiB pages per room, in arrival order. Two layouts were rejected on paper: a ring per stream rounds up
to a power of two (136 kB a publisher against 105), and 4 KiB pages per stream waste 14 to 22% on packet ends.

**Loss alone is not congestion.** libwebrtc's loss rule allows 667 kbit/s at 20% loss, and LiveKit's send-side
estimator left 98% of frames late at 8%. See [estimator.md](estimator.md).

**The relay asks for the keyframe.** In a coarse model plain NACK left 20% of frames late on `mobile15`, because
the browser waits 3 s. Asking at the relay left 4%. Our simulator gave 4.4% for that policy on an unlimited link.

**etcd, heartbeats and a warm standby.** Leases took 1.0 to 2.8 s to expire, and a cold reconnect at 15% loss missed
3 s in 19 of 100 tries, where a warm one took 0.17 s. The cluster's own entries carry this on.

## What the design had wrong

- Its model had no capacity limit, and suggested 2.5% late frames on `mobile15` from spare copies. On a link of twice the
  media rate, much the same policy gave 4.2%. The link, not the bucket, is the scarce thing.
- It found that resending what feedback has not confirmed gains nothing. Ranked by risk, that is most of our gain.
- It expected a ratio of 0.5 with a 128 KiB burst. A class of eight needs 420 kB for a 300 ms outage, and `mobile15`
  on both legs spends 0.51, so the default is 0.6 and 512 KiB. A burst that grows with the room was rejected: a
  membership change would then change the budget.
