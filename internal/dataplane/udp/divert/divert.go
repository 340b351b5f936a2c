//go:build linux

// Package divert takes the datagrams for some UDP ports from a network device with XDP, before the kernel's IP stack
// sees them, and leaves them in one ring for each port. All of it ends with the process, however that ends.
package divert

import (
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"sync/atomic"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"
)

// maxAddresses is far more than a host has. The datagrams for any further ones go to the socket.
const maxAddresses = 256

// key is a local address and port, as the program writes them.
type key struct {
	Addr [16]byte
	Port uint32
}

const keySize, stateSize = 20, int(unsafe.Sizeof(state{}))

type maps struct {
	ports  *ebpf.Map // a key's ring
	rings  *ebpf.Map
	states *ebpf.Map // for each ring
}

// Diverter is a loaded program with its rings.
type Diverter struct {
	Rings []*Ring // one for each port

	bound    []netip.AddrPort
	maps     maps
	program  *ebpf.Program
	keys     map[key]uint32
	attached map[int]link.Link // by device
	closers  []io.Closer
	mappings [][]byte
}

// New prepares for the sockets with the given addresses. ringBytes must be a power of two, and whole pages.
func New(bound []netip.AddrPort, ringBytes int) (*Diverter, error) {
	d := &Diverter{bound: bound, keys: map[key]uint32{}, attached: map[int]link.Link{}}
	if err := d.load(ringBytes); err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

func (d *Diverter) load(ringBytes int) (err error) {
	newMap := func(spec ebpf.MapSpec) (m *ebpf.Map) {
		if err == nil {
			if m, err = ebpf.NewMap(&spec); err == nil {
				d.closers = append(d.closers, m)
			}
		}
		return m
	}
	mapMemory := func(m *ebpf.Map, offset, size, access int) (memory []byte) {
		if err == nil {
			if memory, err = unix.Mmap(m.FD(), int64(offset), size, access, unix.MAP_SHARED); err == nil {
				d.mappings = append(d.mappings, memory)
			}
		}
		return memory
	}
	count, page := uint32(len(d.bound)), os.Getpagesize()
	ringSpec := ebpf.MapSpec{Name: "relay_ring", Type: ebpf.RingBuf, MaxEntries: uint32(ringBytes)}
	d.maps = maps{
		ports:  newMap(ebpf.MapSpec{Name: "relay_ports", Type: ebpf.Hash, KeySize: keySize, ValueSize: 4, MaxEntries: count * maxAddresses}),
		rings:  newMap(ebpf.MapSpec{Name: "relay_rings", Type: ebpf.ArrayOfMaps, KeySize: 4, ValueSize: 4, MaxEntries: count, InnerMap: &ringSpec}),
		states: newMap(ebpf.MapSpec{Name: "relay_states", Type: ebpf.Array, KeySize: 4, ValueSize: uint32(stateSize), MaxEntries: count, Flags: unix.BPF_F_MMAPABLE}),
	}
	states := mapMemory(d.maps.states, 0, stateSize*len(d.bound), unix.PROT_READ|unix.PROT_WRITE)
	var numbers, rings []uint32
	for i := range count {
		ring := newMap(ringSpec)
		consumer := mapMemory(ring, 0, page, unix.PROT_READ|unix.PROT_WRITE)
		producer := mapMemory(ring, page, page+ringBytes+page, unix.PROT_READ)
		if err != nil {
			return fmt.Errorf("make the BPF maps: %w", err)
		}
		numbers, rings = append(numbers, i), append(rings, uint32(ring.FD()))
		d.Rings = append(d.Rings, &Ring{
			fd: ring.FD(), consumer: counterAt(consumer), producer: counterAt(producer), state: (*state)(unsafe.Pointer(&states[stateSize*int(i)])),
			data: producer[page:], mask: uint64(ringBytes - 1),
		})
		d.Rings[i].Awaited(false)
	}
	// Each update of a map of maps waits for all cores, so they go in one call.
	if _, err := d.maps.rings.BatchUpdate(numbers, rings, nil); err != nil {
		return fmt.Errorf("list the BPF rings: %w", err)
	}
	if d.program, err = ebpf.NewProgram(programSpec(program(&d.maps))); err != nil {
		return fmt.Errorf("load the BPF program: %w", err)
	}
	d.closers = append(d.closers, d.program)
	return nil
}

// programSpec has the flag without which drivers refuse a device with jumbo frames.
func programSpec(code asm.Instructions) *ebpf.ProgramSpec {
	return &ebpf.ProgramSpec{Name: "brightrelay", Type: ebpf.XDP, Flags: unix.BPF_F_XDP_HAS_FRAGS, Instructions: code}
}

func counterAt(memory []byte) *atomic.Uint64 { return (*atomic.Uint64)(unsafe.Pointer(&memory[0])) }

// Serve names the host's addresses. Only datagrams for them are taken, so what the host routes is left alone.
func (d *Diverter) Serve(local []netip.Addr) (err error) {
	const noRing = 1<<32 - 1 // its key only marks the address as the host's own
	wanted := map[key]uint32{}
	for i, bound := range d.bound {
		for _, addr := range local {
			ring := uint32(noRing)
			if addr.IsGlobalUnicast() && (addr == bound.Addr() || bound.Addr().IsUnspecified() && (addr.Is4() || bound.Addr().Is6())) {
				ring = uint32(i)
			}
			wanted[key{addr.As16(), uint32(bound.Port())}] = ring
		}
	}
	for k := range d.keys {
		if _, stays := wanted[k]; !stays {
			_ = d.maps.ports.Delete(k) // fails only if it is not there
			delete(d.keys, k)
		}
	}
	for k, ring := range wanted {
		if _, has := d.keys[k]; has {
			continue
		}
		if putErr := d.maps.ports.Put(k, ring); putErr != nil {
			err = fmt.Errorf("divert datagrams for %v: %w", netip.AddrFrom16(k.Addr).Unmap(), putErr)
		} else {
			d.keys[k] = ring
		}
	}
	return err
}

// Attach puts the program on some devices, given as their names by index, and takes it off any others.
func (d *Diverter) Attach(devices map[int]string) (errs error) {
	for index, attached := range d.attached {
		if devices[index] == "" {
			_ = attached.Close()
			delete(d.attached, index)
		}
	}
	for index, name := range devices {
		if d.attached[index] != nil {
			continue
		}
		// The kernel's stand-in for a driver without XDP would slow all the device's traffic.
		attached, err := link.AttachXDP(link.XDPOptions{Program: d.program, Interface: index, Flags: link.XDPDriverMode})
		if err == nil {
			d.attached[index] = attached
		} else {
			errs = errors.Join(errs, explain(index, name, err))
		}
	}
	return errs
}

// Close detaches the program, and frees the Rings.
func (d *Diverter) Close() {
	_ = d.Attach(nil)
	for _, memory := range d.mappings {
		_ = unix.Munmap(memory)
	}
	for _, c := range d.closers {
		_ = c.Close()
	}
}
