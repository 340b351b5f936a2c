package udp

import (
	"log/slog"
	"net/netip"
)

// CheckFastPath puts a device on the fast path for a moment, for a port that nobody uses, and says what stands in the way.
func CheckFastPath(device string) error {
	const ringBytes = 64 << 10 // the largest page
	conn, err := Listen(netip.AddrPortFrom(netip.IPv4Unspecified(), 0), 0)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close() }()
	path, err := OpenFastPath([]string{device}, []*Conn{conn}, ringBytes, slog.New(slog.DiscardHandler))
	if err == nil {
		path.Close()
	}
	return err
}
