//go:build linux

package main

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const nobody = 65534

// The program is built as a release is, without cgo, and runs with what deploy/ grants.
func TestBuiltRelay(t *testing.T) {
	dir := t.TempDir()
	program := filepath.Join(dir, "relay")
	if output, err := exec.Command("./build-relay", "../..", program).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	must(t, os.Chmod(filepath.Dir(dir), 0o755))
	must(t, os.Chmod(dir, 0o777))

	t.Run("refuses no lesson", func(t *testing.T) {
		r := serve(t, program, nil)
		r.await(`brightrelay_limit_streams \S+e\+0[5-9]`)
		r.await(`brightrelay_deadline_filter 0`)
	})
	for name, flags := range map[string][]string{"sockets": nil, "fast path": {"--fast-path", "card"}} {
		t.Run("filters with no capability left, on "+name, func(t *testing.T) {
			r := serve(t, program, []uintptr{unix.CAP_BPF, unix.CAP_NET_ADMIN, unix.CAP_NET_RAW}, flags...)
			r.await(`brightrelay_deadline_filter 1`)
			threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", r.pid))
			for _, thread := range threads {
				if status, _ := os.ReadFile(thread); regexp.MustCompile(`Cap(Prm|Amb):\s0*[1-9a-f]`).Match(status) {
					t.Errorf("%s has capabilities", thread)
				}
			}
			must(t, netlink.LinkDel(veth("card")))
			must(t, netlink.LinkAdd(veth("card")))
			eventually(t, "a new device got its programs", func() bool {
				device, err := netlink.LinkByName("card")
				must(t, err)
				return len(threads) > 0 && programsOn(t, device) == 1 && (flags == nil || device.Attrs().Xdp.Attached)
			})
		})
	}
	t.Run("gives root's store none of the dropped capabilities", func(t *testing.T) {
		r := serveAs(t, 0, program, nil)
		r.await(`brightrelay_deadline_filter 1`)
		var held [2]unix.CapUserData
		eventually(t, "the store's process ran", func() bool {
			lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", r.pid))
			return slices.ContainsFunc(lists, func(list string) bool {
				header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
				children, _ := os.ReadFile(list)
				_, err := fmt.Sscan(string(children), &header.Pid)
				return err == nil && unix.Capget(&header, &held[0]) == nil
			})
		})
		if permitted := uint64(held[1].Permitted)<<32 | uint64(held[0].Permitted); permitted&(1<<unix.CAP_BPF|1<<unix.CAP_NET_ADMIN|1<<unix.CAP_NET_RAW) != 0 {
			t.Errorf("it has %#x", permitted)
		}
	})
	t.Run("closes its sockets at once when killed", func(t *testing.T) {
		r := serve(t, program, []uintptr{unix.CAP_BPF, unix.CAP_NET_ADMIN})
		r.await(`brightrelay_deadline_filter 1`)
		conn, err := net.Dial("tcp", "127.0.0.1:7440")
		must(t, err)
		defer conn.Close()
		var last netlink.Link
		for i := range 20 {
			last = veth(fmt.Sprint("more", i))
			must(t, netlink.LinkAdd(last))
		}
		eventually(t, "the devices got the filter", func() bool { return programsOn(t, last) == 1 })
		killed := time.Now()
		must(t, syscall.Kill(r.pid, syscall.SIGKILL))
		_, _ = conn.Read(make([]byte, 1))
		closed := time.Since(killed)
		must(t, unix.Waitid(unix.P_PID, r.pid, nil, unix.WEXITED|unix.WNOWAIT, nil))
		if ended := time.Since(killed); closed > 200*time.Millisecond && closed > ended/2 {
			t.Errorf("its connection closed after %v, and it ended after %v", closed, ended)
		}
	})
}

func programsOn(t *testing.T, device netlink.Link) int {
	listed, err := link.QueryPrograms(link.QueryOptions{Target: device.Attrs().Index, Attach: ebpf.AttachTCXEgress})
	must(t, err)
	return len(listed.Programs)
}

func veth(name string) netlink.Link {
	device := netlink.NewVeth(netlink.LinkAttrs{Name: name, Flags: net.FlagUp, TxQLen: -1})
	device.PeerName = name + "peer"
	return device
}

type relay struct {
	*testing.T
	pid int
	key string
}

func serve(t *testing.T, program string, capabilities []uintptr, flags ...string) relay {
	return serveAs(t, nobody, program, capabilities, flags...)
}

// serveAs moves the test's thread into a network of its own, and starts a relay there.
func serveAs(t *testing.T, user uint32, program string, capabilities []uintptr, flags ...string) relay {
	runtime.LockOSThread() // for good, so that the thread ends with the test
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skip("the kernel refuses a network namespace:", err)
	}
	must(t, netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}}))
	must(t, netlink.LinkAdd(veth("card")))
	command := func(args ...string) *exec.Cmd {
		c := exec.Command(program, args...)
		c.Stderr, c.Dir = t.Output(), filepath.Dir(program)
		c.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: user, Gid: user}, AmbientCaps: capabilities}
		return c
	}
	name := filepath.Base(t.Name())
	must(t, command("keys", name).Run())
	key, err := os.ReadFile(filepath.Join(filepath.Dir(program), name, "api.key"))
	must(t, err)
	process := command(append([]string{"serve", "--name", "relay", "--url", "http://127.0.0.1:7440", "--keys", name, "--data-dir", name + ".data", "--shards", "1"}, flags...)...)
	must(t, process.Start())
	t.Cleanup(func() { _, _ = process.Process.Kill(), process.Wait() })
	return relay{t, process.Process.Pid, strings.Fields(string(key))[0]}
}

// await takes a pattern for a line of the metrics. Go's own client might dial from another thread.
func (r relay) await(line string) {
	r.Helper()
	eventually(r.T, "the metrics had "+line, func() bool {
		page, _ := exec.Command("curl", "-sm2", "--noproxy", "*", "-H", "Authorization: Bearer "+r.key, "http://127.0.0.1:7440/metrics").Output()
		return regexp.MustCompile(`(?m)^` + line + `$`).Match(page)
	})
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it never happened that", what)
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
