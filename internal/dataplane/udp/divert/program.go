//go:build linux

package divert

import (
	"encoding/binary"
	"fmt"
	"slices"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"

	"github.com/brightbay/brightrelay/internal/dataplane/udp/frame"
)

// The program's stack, in bytes from its top.
const (
	ringAt        = -4               // the number of the datagram's ring
	destinationAt = ringAt - keySize // two keys
	sourceAt      = destinationAt - keySize
	ipAt          = sourceAt - frame.IPv6Size - frame.UDPSize // a copy of the headers
	ethernetAt    = ipAt - frame.EthernetSize
)

// The registers that outlive a call.
const (
	context, size, ring, record = asm.R6, asm.R7, asm.R8, asm.R9
)

const (
	// The verifier wants a record's size to be a constant, so sizes are rounded up to sizeStep.
	sizeStep = 128
	// fragmentBits of an IPv4 header are "more fragments" and the offset.
	fragmentBits = 0x3fff

	xdpDrop, xdpPass = 1, 2
)

// program copies each plain UDP datagram for one of the ports into that port's ring, and drops the frame.
// The rest goes on to the kernel, which also gets to judge any source that may be forged to look local.
func program(m *maps) asm.Instructions {
	return slices.Concat(
		readHeaders(), readIPv4(), readIPv6(),
		label("known", lookUp(m.ports, destinationAt)),
		asm.Instructions{
			asm.JEq.Imm(asm.R0, 0, "pass"),
			asm.LoadMem(asm.R1, asm.R0, 0, asm.Word),
			asm.StoreMem(asm.RFP, ringAt, asm.R1, asm.Word),
		},
		lookUp(m.ports, sourceAt),
		asm.Instructions{asm.JNE.Imm(asm.R0, 0, "pass")},
		lookUp(m.rings, ringAt),
		asm.Instructions{asm.JEq.Imm(asm.R0, 0, "pass"), asm.Mov.Reg(ring, asm.R0)},
		reserve(), fill(m),
		label("full", lookUp(m.states, ringAt)),
		asm.Instructions{
			asm.JEq.Imm(asm.R0, 0, "drop"),
			asm.Mov.Imm(asm.R1, 1),
			asm.StoreXAdd(asm.R0, asm.R1, asm.DWord), // the first field
			asm.Mov.Imm(asm.R0, xdpDrop).WithSymbol("drop"), asm.Return(),
			asm.Mov.Imm(asm.R0, xdpPass).WithSymbol("pass"), asm.Return(),
		},
	)
}

// readHeaders copies them to the stack. A frame too short for that holds no media.
func readHeaders() asm.Instructions {
	// Without CAP_PERFMON, the verifier lends a helper only stack that has been written.
	code := asm.Instructions{asm.Mov.Reg(context, asm.R1), asm.Mov.Imm(asm.R1, 0)}
	for at := int16(ethernetAt &^ 7); at < 0; at += 8 {
		code = append(code, asm.StoreMem(asm.RFP, at, asm.R1, asm.DWord))
	}
	return slices.Concat(code,
		asm.Instructions{asm.Mov.Imm(asm.R4, sourceAt-ethernetAt)},
		copyFrame(0, asm.RFP, ethernetAt),
		asm.Instructions{asm.JNE.Imm(asm.R0, 0, "pass")},
		field(asm.R1, ethernetAt+12),
		asm.Instructions{asm.JEq.Imm(asm.R1, frame.TypeIPv6, "ipv6"), asm.JNE.Imm(asm.R1, frame.TypeIPv4, "pass")},
	)
}

func readIPv4() asm.Instructions {
	const addressesAt = ipAt + 12
	code := slices.Concat(
		byteWithin(ipAt, 0x45, 0x45), // no options
		byteWithin(ipAt+9, frame.ProtocolUDP, frame.ProtocolUDP),
		byteWithin(addressesAt, 1, 223),                    // unicast,
		asm.Instructions{asm.JEq.Imm(asm.R1, 127, "pass")}, // and not loopback
		field(asm.R1, ipAt+6),
		asm.Instructions{asm.JSet.Imm(asm.R1, fragmentBits, "pass")},
		field(size, ipAt+2),
	)
	mapped := int64(int32(binary.NativeEndian.Uint32([]byte{0, 0, 0xff, 0xff})))
	for i, key := range []int16{sourceAt, destinationAt} {
		code = append(code, asm.StoreImm(asm.RFP, key+8, mapped, asm.Word))
		code = append(code, move(key+12, addressesAt+int16(4*i), asm.Word)...)
	}
	return slices.Concat(code, keyPorts(ipAt+frame.IPv4Size), asm.Instructions{asm.Ja.Label("known")})
}

func readIPv6() asm.Instructions {
	const addressesAt = ipAt + 8
	code := slices.Concat(
		label("ipv6", byteWithin(ipAt, 0x60, 0x6f)),
		byteWithin(ipAt+6, frame.ProtocolUDP, frame.ProtocolUDP), // so no fragment either
		byteWithin(addressesAt, 0x20, 0xfd),                      // global or unique local
		field(size, ipAt+4),
		asm.Instructions{asm.Add.Imm(size, frame.IPv6Size)},
	)
	for at := int16(0); at < 16; at += 4 {
		code = slices.Concat(code, move(sourceAt+at, addressesAt+at, asm.Word), move(destinationAt+at, addressesAt+16+at, asm.Word))
	}
	return append(code, keyPorts(ipAt+frame.IPv6Size)...)
}

// keyPorts ends both keys with the destination port. So the source's key is found if that address is one of this host's.
func keyPorts(udpAt int16) asm.Instructions {
	return append(field(asm.R1, udpAt+2),
		asm.StoreMem(asm.RFP, sourceAt+16, asm.R1, asm.Word),
		asm.StoreMem(asm.RFP, destinationAt+16, asm.R1, asm.Word),
	)
}

// reserve takes the smallest record that holds the packet.
func reserve() asm.Instructions {
	choose, take := asm.Instructions{asm.JLT.Imm(size, frame.IPv4Size+frame.UDPSize, "pass")}, asm.Instructions{}
	for room := int32(MaxPacket%sizeStep + sizeStep); room <= MaxPacket; room += sizeStep {
		name := fmt.Sprint("room for ", room)
		choose = append(choose, asm.JLE.Imm(size, room, name))
		take = append(take, asm.Mov.Imm(asm.R2, stampSize+room).WithSymbol(name), asm.Ja.Label("reserve"))
	}
	return slices.Concat(choose, asm.Instructions{asm.Ja.Label("pass")}, take, asm.Instructions{
		asm.Mov.Reg(asm.R1, ring).WithSymbol("reserve"),
		asm.Mov.Imm(asm.R3, 0),
		asm.FnRingbufReserve.Call(),
		asm.JEq.Imm(asm.R0, 0, "full"),
		asm.Mov.Reg(record, asm.R0),
	})
}

// fill writes the time and the IP packet to the record.
func fill(m *maps) asm.Instructions {
	return slices.Concat(
		asm.Instructions{
			asm.FnKtimeGetBootNs.Call(),
			asm.StoreMem(record, 0, asm.R0, asm.DWord),
			asm.Mov.Reg(asm.R4, size),
		},
		copyFrame(frame.EthernetSize, record, stampSize),
		asm.Instructions{asm.JNE.Imm(asm.R0, 0, "discard")},
		lookUp(m.states, ringAt),
		asm.Instructions{
			asm.JEq.Imm(asm.R0, 0, "discard"),
			asm.Mov.Reg(asm.R1, record),
			asm.LoadMem(asm.R2, asm.R0, int16(unsafe.Offsetof(state{}.submitFlags)), asm.DWord),
			asm.FnRingbufSubmit.Call(),
			asm.Ja.Label("drop"),

			asm.Mov.Reg(asm.R1, record).WithSymbol("discard"), // the frame is shorter than its header says
			asm.Mov.Imm(asm.R2, 0),
			asm.FnRingbufDiscard.Call(),
			asm.Ja.Label("pass"),
		},
	)
}

// copyFrame copies R4 bytes of the frame, and leaves zero in R0 if it has that many.
func copyFrame(from int32, to asm.Register, offset int32) asm.Instructions {
	return asm.Instructions{
		asm.Mov.Reg(asm.R1, context),
		asm.Mov.Imm(asm.R2, from),
		asm.Mov.Reg(asm.R3, to),
		asm.Add.Imm(asm.R3, offset),
		asm.FnXdpLoadBytes.Call(),
	}
}

// field loads a 16-bit field of a header.
func field(to asm.Register, at int16) asm.Instructions {
	return asm.Instructions{asm.LoadMem(to, asm.RFP, at, asm.Half), asm.HostTo(asm.BE, to, asm.Half)}
}

// byteWithin loads a byte into R1, and passes the frame on unless it lies between two values.
func byteWithin(at int16, least, most int32) asm.Instructions {
	return asm.Instructions{asm.LoadMem(asm.R1, asm.RFP, at, asm.Byte), asm.JLT.Imm(asm.R1, least, "pass"), asm.JGT.Imm(asm.R1, most, "pass")}
}

func move(to, from int16, width asm.Size) asm.Instructions {
	return asm.Instructions{asm.LoadMem(asm.R1, asm.RFP, from, width), asm.StoreMem(asm.RFP, to, asm.R1, width)}
}

// lookUp leaves the value's address in R0, or zero.
func lookUp(in *ebpf.Map, keyAt int32) asm.Instructions {
	return asm.Instructions{asm.LoadMapPtr(asm.R1, in.FD()), asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, keyAt), asm.FnMapLookupElem.Call()}
}

func label(name string, code asm.Instructions) asm.Instructions {
	code[0] = code[0].WithSymbol(name)
	return code
}
