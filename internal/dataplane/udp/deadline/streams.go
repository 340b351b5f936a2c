//go:build linux

package deadline

import (
	"strconv"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"
)

const (
	// MaxSpans is the most that one connection may have at once.
	MaxSpans = 64
	// maxStreams is the most connections that have spans at once. Only those take memory.
	maxStreams = 1 << 16
)

// Span is a part of a TCP stream that must not leave after its Stamp, not as a repeat either.
// Its bytes are numbered as tcpi_bytes_acked counts them.
type Span struct{ Start, End, Stamp uint64 }

// stream is the value of a socket's cookie in the program's map.
type stream struct {
	Stopped uint64 // the End of the last span for which a segment was dropped
	Spans   [MaxSpans]Span
}

func newStreams() (*ebpf.Map, error) {
	return ebpf.NewMap(&ebpf.MapSpec{
		Name: "relay_streams", Type: ebpf.Hash, KeySize: 8, ValueSize: uint32(unsafe.Sizeof(stream{})), MaxEntries: maxStreams, Flags: unix.BPF_F_NO_PREALLOC,
	})
}

// SetSpans replaces those of the TCP socket with that cookie. Setting none frees its place.
func (f *Filter) SetSpans(cookie uint64, spans []Span) error {
	if len(spans) == 0 {
		return f.streams.Delete(cookie)
	}
	var s stream
	if copy(s.Spans[:], spans) < len(spans) {
		return unix.E2BIG
	}
	return f.streams.Put(cookie, &s)
}

// Stopped returns the End of a span that TCP has tried to send too late since SetSpans, or zero.
func (f *Filter) Stopped(cookie uint64) uint64 {
	var s stream
	_ = f.streams.Lookup(cookie, &s) // a socket with no spans has none
	return s.Stopped
}

const (
	// Offsets in the kernel's struct __sk_buff and struct bpf_tcp_sock.
	socketAt                      = 168
	oldestUnackedAt, bytesAckedAt = 24, 88
	// fromNetworkHeader is BPF_HDR_START_NET.
	fromNetworkHeader = 1
)

// checkStream begins at "stream", with the socket's cookie in R0. It goes to "late" if the packet has bytes of an expired span, and else to "next".
func checkStream(streams *ebpf.Map) asm.Instructions {
	const packet, entry, header, size = asm.R6, asm.R7, asm.R8, asm.R9
	const key, bytes, loaded = -8, -24, 16 // on the stack
	load := asm.Instructions{              // the start of the header at that offset
		asm.Mov.Reg(asm.R2, header),
		asm.Mov.Reg(asm.R3, asm.RFP), asm.Add.Imm(asm.R3, bytes),
		asm.Mov.Imm(asm.R4, loaded),
		asm.Mov.Imm(asm.R5, fromNetworkHeader),
		asm.FnSkbLoadBytesRelative.Call(),
		asm.JNE.Imm(asm.R0, 0, "next"),
	}
	code := asm.Instructions{
		asm.StoreMem(asm.RFP, key, asm.R0, asm.DWord).WithSymbol("stream"),
		asm.LoadMapPtr(asm.R1, streams.FD()),
		asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, key),
		asm.FnMapLookupElem.Call(),
		asm.JEq.Imm(asm.R0, 0, "next"),
		asm.Mov.Reg(entry, asm.R0),
		asm.Mov.Imm(header, 0),
		asm.StoreMem(asm.RFP, bytes, header, asm.DWord), asm.StoreMem(asm.RFP, bytes+8, header, asm.DWord), // only root may leave the stack unset
		asm.Mov.Reg(asm.R1, packet),
	}
	// The IP header gives the protocol, and the place and size of the segment. A tunnel's outer packet is not TCP.
	code = append(append(code, load...),
		asm.LoadMem(header, asm.RFP, bytes, asm.Byte),
		asm.JGE.Imm(header, 6<<4, "ipv6"),
		asm.And.Imm(header, 0xf), asm.LSh.Imm(header, 2),
		asm.LoadMem(size, asm.RFP, bytes+2, asm.Half), asm.HostTo(asm.BE, size, asm.Half),
		asm.Sub.Reg(size, header),
		asm.LoadMem(asm.R0, asm.RFP, bytes+9, asm.Byte),
		asm.Ja.Label("segment"),
		asm.Mov.Imm(header, 40).WithSymbol("ipv6"),
		asm.LoadMem(size, asm.RFP, bytes+4, asm.Half), asm.HostTo(asm.BE, size, asm.Half),
		asm.LoadMem(asm.R0, asm.RFP, bytes+6, asm.Byte),
		asm.JNE.Imm(asm.R0, unix.IPPROTO_TCP, "next").WithSymbol("segment"),
		asm.Mov.Reg(asm.R1, packet),
	)
	const start, end, now = header, size, asm.R0
	code = append(append(code, load...),
		asm.LoadMem(asm.R0, asm.RFP, bytes+12, asm.Byte), asm.RSh.Imm(asm.R0, 4), asm.LSh.Imm(asm.R0, 2),
		asm.Sub.Reg(size, asm.R0),
		asm.JEq.Imm(size, 0, "next"),

		// Its first byte is as far past the acknowledged ones as its number is past theirs.
		asm.LoadMem(asm.R1, packet, socketAt, asm.DWord),
		asm.JEq.Imm(asm.R1, 0, "next"),
		asm.FnTcpSock.Call(),
		asm.JEq.Imm(asm.R0, 0, "next"),
		asm.LoadMem(start, asm.RFP, bytes+4, asm.Word), asm.HostTo(asm.BE, start, asm.Word),
		asm.LoadMem(asm.R1, asm.R0, oldestUnackedAt, asm.Word), asm.Sub.Reg32(start, asm.R1),
		asm.LoadMem(asm.R1, asm.R0, bytesAckedAt, asm.DWord), asm.Add.Reg(start, asm.R1),
		asm.Add.Reg(end, start),

		asm.FnKtimeGetBootNs.Call(),
		asm.RSh.Imm(now, stampShift),
	)
	label := func(i int) string { return "span" + strconv.Itoa(i) }
	for i := range MaxSpans {
		at := int16(unsafe.Offsetof(stream{}.Spans) + uintptr(i)*unsafe.Sizeof(Span{}))
		code = append(code,
			asm.LoadMem(asm.R1, entry, at, asm.DWord).WithSymbol(label(i)), asm.JGE.Reg(asm.R1, end, label(i+1)),
			asm.LoadMem(asm.R2, entry, at+8, asm.DWord), asm.JLE.Reg(asm.R2, start, label(i+1)),
			asm.LoadMem(asm.R1, entry, at+16, asm.DWord), asm.JLE.Reg(asm.R1, now, "stop"),
		)
	}
	return append(code,
		asm.Ja.Label("next").WithSymbol(label(MaxSpans)),
		asm.StoreMem(entry, 0, asm.R2, asm.DWord).WithSymbol("stop"),
		asm.Ja.Label("late"),
	)
}
