//go:build linux

package deadline

import (
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
)

// stampShift makes a stamp count in units of 1,024 ns.
const stampShift = 10

// Stamp is the SCM_TXTIME of a message that must leave by a time on the kernel's boot clock. Read as
// a time of departure it lies in the past, so fq does not hold a packet that has met no filter.
func Stamp(by time.Duration) uint64 { return uint64(max(by>>stampShift, 1)) }

const (
	// Offsets in the kernel's struct __sk_buff.
	tstampAt, gsoSegsAt = 152, 164
	// With tcxNext, the device's other programs and filters still get the packet.
	tcxNext, tcxDrop = -1, 2
)

// program drops a late packet from one of the sockets, and takes the stamp off a timely one, so that
// no queue or receiver acts on it. It also drops a TCP segment of an expired Span, and changes nothing in any other packet.
func program(cookies []uint64, drops, streams *ebpf.Map) asm.Instructions {
	const packet, stamp = asm.R6, asm.R7
	code := asm.Instructions{
		asm.Mov.Reg(packet, asm.R1),
		asm.LoadMem(stamp, packet, tstampAt, asm.DWord),
		asm.FnGetSocketCookie.Call(),
		asm.JEq.Imm(stamp, 0, "stream"),
	}
	for _, cookie := range cookies {
		code = append(code, asm.LoadImm(asm.R1, int64(cookie), asm.DWord), asm.JEq.Reg(asm.R0, asm.R1, "own"))
	}
	return append(append(code, checkStream(streams)...),
		asm.FnKtimeGetBootNs.Call().WithSymbol("own"),
		asm.RSh.Imm(asm.R0, stampShift),
		asm.JGE.Reg(asm.R0, stamp, "late"),
		asm.Mov.Reg(asm.R1, packet),
		asm.Mov.Imm(asm.R2, 0),
		asm.Mov.Imm(asm.R3, 0),
		asm.FnSkbSetTstamp.Call(),
		asm.Mov.Imm(asm.R0, tcxNext).WithSymbol("next"),
		asm.Return(),

		asm.LoadMem(asm.R1, packet, gsoSegsAt, asm.Word).WithSymbol("late"),
		asm.JNE.Imm(asm.R1, 0, "count"),
		asm.Mov.Imm(asm.R1, 1),
		asm.LoadMapValue(asm.R0, drops.FD(), 0).WithSymbol("count"),
		asm.StoreXAdd(asm.R0, asm.R1, asm.DWord),
		asm.Mov.Imm(asm.R0, tcxDrop),
		asm.Return(),
	)
}
