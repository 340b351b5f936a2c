package witness

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"github.com/cilium/ebpf/ringbuf"
	"github.com/jsimonetti/rtnetlink/v2"
	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/dataplane/udp/frame"
	"github.com/brightbay/brightrelay/internal/platform/wait"
)

// A note is a frame's time of arrival, its headers up to the end of RTP's, and its Mark.
const (
	stampSize, headSize, markSize = 8, 56, 8
	noteSize                      = stampSize + headSize + markSize
	notesBytes                    = 64 << 20 // over a second of a full relay
)

// xdpTap sees what a relay's fast path takes before any capture can. It is an XDP program that takes
// the place of the relay's, notes each frame, and then runs the relay's.
type xdpTap struct {
	firstPort, lastPort uint16

	link           link.ID
	relays, ours   *ebpf.Program
	next           *ebpf.Map // holds the relay's program
	notes, missed  *ebpf.Map
	reader         *ringbuf.Reader
	timeOfDayAhead time.Duration // of the notes' clock
}

// WatchFastPath adds what arrives by the fast path of a running relay, until ctx ends. It needs root.
// The channel is closed once the relay has its own program back.
func (l *Log) WatchFastPath(ctx context.Context, device string, firstPort, lastPort uint16) (<-chan struct{}, error) {
	t := &xdpTap{firstPort: firstPort, lastPort: lastPort}
	if err := t.open(device); err != nil {
		t.close()
		return nil, fmt.Errorf("watch the fast path of %s: %w", device, err)
	}
	l.mu.Lock()
	l.began, l.catchUp = time.Now(), func() { t.drain(l) }
	l.mu.Unlock()
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for wait.Sleep(ctx, blockAge) {
			l.mu.Lock()
			t.drain(l)
			l.mu.Unlock()
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		l.blind, l.catchUp = ctx.Err(), nil
		_ = t.attach(t.relays) // fails if the relay has gone
		t.close()
	}()
	return ended, nil
}

func (t *xdpTap) open(device string) (err error) {
	var monotonic unix.Timespec
	day := timeOfDay() // first, so that an error makes packets older
	if err := errors.Join(unix.ClockGettime(unix.CLOCK_MONOTONIC, &monotonic), t.findRelay(device)); err != nil {
		return err
	}
	t.timeOfDayAhead = day - time.Duration(monotonic.Nano())
	var errs [3]error
	t.next, errs[0] = ebpf.NewMap(&ebpf.MapSpec{Type: ebpf.ProgramArray, KeySize: 4, ValueSize: 4, MaxEntries: 1})
	t.missed, errs[1] = ebpf.NewMap(&ebpf.MapSpec{Type: ebpf.Array, KeySize: 4, ValueSize: 8, MaxEntries: 1})
	t.notes, errs[2] = ebpf.NewMap(&ebpf.MapSpec{Type: ebpf.RingBuf, MaxEntries: notesBytes})
	if err := errors.Join(errs[:]...); err != nil {
		return err
	}
	if t.reader, err = ringbuf.NewReader(t.notes); err != nil {
		return err
	}
	t.reader.SetDeadline(time.Now()) // so that it never waits
	if t.ours, err = ebpf.NewProgram(&ebpf.ProgramSpec{Name: "witness", Type: ebpf.XDP, Flags: unix.BPF_F_XDP_HAS_FRAGS, Instructions: t.program()}); err != nil {
		return err
	}
	if err := t.next.Put(uint32(0), t.relays); err != nil {
		return err
	}
	return t.attach(t.ours)
}

func (t *xdpTap) findRelay(name string) error {
	device, err := net.InterfaceByName(name)
	if err != nil {
		return err
	}
	// A link names its device by index alone, which other namespaces use too. So go by the device's own program.
	program, err := programOn(device.Index)
	if err != nil {
		return err
	}
	var links link.Iterator
	defer links.Close()
	for program != 0 && links.Next() {
		if info, err := links.Link.Info(); err == nil && info.Type == link.XDPType && info.Program == program {
			if t.relays, err = ebpf.NewProgramFromID(program); err != nil {
				return err
			}
			if about, err := t.relays.Info(); err == nil && about.Name == "brightrelay" {
				t.link = info.ID
				return nil
			}
		}
	}
	return errors.Join(errors.New("no relay's program is on it"), links.Err())
}

func programOn(device int) (ebpf.ProgramID, error) {
	kernel, err := rtnetlink.Dial(nil)
	if err != nil {
		return 0, err
	}
	defer kernel.Close()
	about, err := kernel.Link.Get(uint32(device))
	if err != nil || about.Attributes == nil || about.Attributes.XDP == nil {
		return 0, err
	}
	return ebpf.ProgramID(about.Attributes.XDP.ProgID), nil
}

// attach holds the relay's link only for a moment, since that would keep the program on the device after the relay's end.
func (t *xdpTap) attach(program *ebpf.Program) error {
	attached, err := link.NewFromID(t.link)
	if err != nil {
		return err
	}
	defer attached.Close()
	return attached.Update(program)
}

func (t *xdpTap) close() {
	if t.reader != nil {
		_ = t.reader.Close()
	}
	_ = errors.Join(t.relays.Close(), t.ours.Close(), t.next.Close(), t.notes.Close(), t.missed.Close()) // each takes nil
}

func (t *xdpTap) program() asm.Instructions {
	const context, noteAt, xdpPass = asm.R6, -noteSize, 2
	copyFrame := func(to, size int32) asm.Instructions { // from the offset in R2
		return asm.Instructions{
			asm.Mov.Reg(asm.R1, context), asm.Mov.Reg(asm.R3, asm.RFP), asm.Add.Imm(asm.R3, to), asm.Mov.Imm(asm.R4, size),
			asm.FnXdpLoadBytes.Call(), asm.JNE.Imm(asm.R0, 0, "relay"), // too short for media
		}
	}
	return slices.Concat(
		asm.Instructions{asm.Mov.Reg(context, asm.R1), asm.FnKtimeGetNs.Call(), asm.StoreMem(asm.RFP, noteAt, asm.R0, asm.DWord), asm.Mov.Imm(asm.R2, 0)},
		copyFrame(noteAt+stampSize, headSize),
		asm.Instructions{asm.Mov.Reg(asm.R1, context), asm.FnXdpGetBuffLen.Call(), asm.Mov.Reg(asm.R2, asm.R0), asm.Sub.Imm(asm.R2, markSize)},
		copyFrame(-markSize, markSize),
		asm.Instructions{
			asm.LoadMapPtr(asm.R1, t.notes.FD()), asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, noteAt),
			asm.Mov.Imm(asm.R3, noteSize), asm.Mov.Imm(asm.R4, unix.BPF_RB_NO_WAKEUP), asm.FnRingbufOutput.Call(),
			asm.JEq.Imm(asm.R0, 0, "relay"),
			asm.LoadMapValue(asm.R1, t.missed.FD(), 0), asm.Mov.Imm(asm.R2, 1), asm.StoreXAdd(asm.R1, asm.R2, asm.DWord),

			asm.Mov.Reg(asm.R1, context).WithSymbol("relay"), asm.LoadMapPtr(asm.R2, t.next.FD()), asm.Mov.Imm(asm.R3, 0), asm.FnTailCall.Call(),
			asm.Mov.Imm(asm.R0, xdpPass), asm.Return(), // The witness was killed, so the relay's sockets take over.
		},
	)
}

// drain logs the notes that are waiting. The Log must be locked.
func (t *xdpTap) drain(l *Log) {
	var note ringbuf.Record
	for left := t.reader.AvailableBytes() / (unix.BPF_RINGBUF_HDR_SZ + noteSize); left > 0; {
		if err := t.reader.ReadInto(&note); errors.Is(err, os.ErrDeadlineExceeded) {
			continue // It says so once between two batches.
		} else if err != nil {
			l.blind = err
			return
		}
		left--
		if ethernet := note.RawSample[stampSize:]; t.isMedia(ethernet) {
			l.addPacket(ethernet[frame.EthernetSize:], 0, time.Duration(binary.NativeEndian.Uint64(note.RawSample))+t.timeOfDayAhead)
		}
	}
	var missed uint64
	if err := t.missed.Lookup(uint32(0), &missed); err != nil {
		l.blind = err
	} else if missed > 0 {
		l.blind = fmt.Errorf("it missed %d packets of the fast path", missed)
	}
}

func (t *xdpTap) isMedia(ethernet []byte) bool {
	const typeAt, plainIPv4, protocolAt, portAt = 12, 0x45, 9, frame.IPv4Size + 2
	ip := ethernet[frame.EthernetSize:]
	port := binary.BigEndian.Uint16(ip[portAt:])
	return binary.BigEndian.Uint16(ethernet[typeAt:]) == frame.TypeIPv4 && ip[0] == plainIPv4 && ip[protocolAt] == frame.ProtocolUDP &&
		port >= t.firstPort && port <= t.lastPort
}
