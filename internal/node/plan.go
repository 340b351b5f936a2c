package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/brightbay/brightrelay/internal/control/capacity"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	defaultPeerPort  = "7441"
	defaultStorePort = "7442"
	// defaultStopDelay covers three failed checks, 5 s apart.
	defaultStopDelay = 15 * time.Second
)

// plan is Settings that have been checked, with every default filled in.
type plan struct {
	Settings
	host           string // of the URL
	https          bool   // this node ends TLS itself
	stopDelay      time.Duration
	sharedTURN     string // the URL of TURN on the port of HTTP, if it is served there
	mediaListen    netip.AddrPort
	mediaAdvertise []netip.AddrPort
	members        map[string]string
	lookUp         resolver
}

// resolver is a net.Resolver's LookupNetIP.
type resolver func(ctx context.Context, network, host string) ([]netip.Addr, error)

// wrong blames a setting.
func wrong(key, format string, args ...any) error {
	return fmt.Errorf("--%s: %w", key, fmt.Errorf(format, args...))
}

// off is the manual's word for the default of a feature that takes a value.
const off = "off"

func newPlan(ctx context.Context, s Settings, lookUp resolver) (*plan, error) {
	for _, list := range []*[]string{&s.MediaAdvertise, &s.FastPath, &s.StoreMembers, &s.StoreEndpoints} {
		*list = trimmed(*list)
	}
	if slices.Equal(s.FastPath, []string{off}) {
		s.FastPath = nil
	}
	for _, address := range []*string{&s.TURNListen, &s.TURNTLSListen} {
		if *address == off {
			*address = ""
		}
	}
	p := &plan{Settings: s, lookUp: lookUp}
	if err := cmp.Or(p.checkValues(), p.planHTTP(), p.planBalancer()); err != nil {
		return nil, err
	}
	p.PeerListen = cmp.Or(p.PeerListen, p.everywhere(defaultPeerPort))
	return p, cmp.Or(p.planMedia(ctx), p.planStore())
}

// trimmed allows a space after each comma of a list.
func trimmed(list []string) (entries []string) {
	for _, entry := range list {
		entries = append(entries, strings.TrimSpace(entry))
	}
	return entries
}

func (p *plan) checkValues() error {
	if strings.Contains(p.DataDir, "://") {
		return wrong("data-dir", "must be a directory on this machine; a bucket goes in --archive")
	}
	if err := room.ValidateID("--name", p.Name); err != nil {
		return err
	}
	if p.Region != "" {
		if err := room.ValidateID("--region", p.Region); err != nil {
			return err
		}
	}
	const maxShards = 1024
	switch {
	case p.Capacity < 0 || p.Capacity == 1:
		return wrong("capacity", "must be at least 2, the streams of one pair")
	case p.Bandwidth < 0 || p.Bandwidth > 0 && p.Bandwidth < 2*capacity.MbitPerStream:
		return wrong("bandwidth", "must be at least %d, the Mbit/s of one pair", 2*capacity.MbitPerStream)
	case p.Shards < 0 || p.Shards > maxShards:
		return wrong("shards", "must be from 1 to %d", maxShards)
	case p.MaxConnections < 1:
		return wrong("max-connections", "must be at least 1")
	case p.DrainTimeout < 0:
		return wrong("drain-timeout", "must not be negative")
	case p.RoomExpiry != 0 && p.RoomExpiry < time.Second:
		return wrong("room-expiry", "must be at least 1s, or 0 to keep every room")
	case (p.TLSCert == "") != (p.TLSKey == ""):
		return wrong("tls-cert", "goes with --tls-key; give both or neither")
	case p.TURNAdvertise != "" && p.TURNListen == "":
		return wrong("turn-listen", "is needed with --turn-advertise")
	case p.TURNTLSAdvertise != "" && p.TURNTLSListen == "":
		return wrong("turn-tls-listen", "is needed with --turn-tls-advertise")
	}
	return cmp.Or(
		checkAdvertised("peer-advertise", p.PeerAdvertise),
		checkAdvertised("turn-advertise", p.TURNAdvertise),
		checkAdvertised("turn-tls-advertise", p.TURNTLSAdvertise))
}

// mostStreams is the operator's bound on what the relay admits, or zero.
func (p *plan) mostStreams() int {
	byBandwidth := p.Bandwidth / capacity.MbitPerStream
	return min(cmp.Or(p.Capacity, byBandwidth), cmp.Or(byBandwidth, p.Capacity))
}

// checkAdvertised checks an address, if there is one, that others must dial.
func checkAdvertised(key, address string) error {
	if address == "" {
		return nil
	}
	host, port, err := net.SplitHostPort(address)
	if err != nil || !isPort(port) || isWildcard(host) || strings.ContainsFunc(host, unicode.IsSpace) {
		return wrong(key, "%q is not a HOST:PORT that others can reach", address)
	}
	return nil
}

func (p *plan) planHTTP() error {
	u, err := url.Parse(p.URL)
	if err != nil || !isBaseURL(u) {
		return wrong("url", "%q is not like https://relay1.example.com:7440", p.URL)
	}
	p.URL, p.host = strings.TrimSuffix(u.String(), "/"), u.Hostname()
	p.https = u.Scheme == "https" && !p.PlainHTTP
	p.Listen = cmp.Or(p.Listen, p.everywhere(cmp.Or(u.Port(), u.Scheme)))
	host, _, err := net.SplitHostPort(p.Listen)
	switch {
	case err != nil:
		return wrong("listen", "%w", err)
	case u.Scheme == "http" && p.TLSCert != "" && p.TURNTLSListen == "":
		return wrong("url", "must start with https, since --tls-cert is set")
	case !p.https && !p.PlainHTTP && !isLoopback(host):
		return wrong("url", "http would send tokens and the API key in the clear; use https, or say --plain-http")
	}
	p.planSharedTURN(u)
	return nil
}

func (p *plan) planBalancer() error {
	if p.ClusterURL != "" {
		u, err := url.Parse(p.ClusterURL)
		if err != nil || !isBaseURL(u) || strings.ContainsAny(p.ClusterURL, ", ") {
			return wrong("cluster-url", "%q is not like https://lessons.example.com", p.ClusterURL)
		}
		p.ClusterURL, p.stopDelay = strings.TrimSuffix(u.String(), "/"), defaultStopDelay
		if strings.EqualFold(p.ClusterURL, p.URL) {
			return wrong("cluster-url", "is also --url, which must lead to this node alone")
		}
		if u.Scheme == "http" && strings.HasPrefix(p.URL, "https:") {
			return wrong("cluster-url", "must start with https, as --url does: tokens are sent there")
		}
	}
	if p.StopDelay != nil {
		p.stopDelay = *p.StopDelay
	}
	if p.stopDelay < 0 {
		return wrong("stop-delay", "must not be negative")
	}
	return nil
}

// planSharedTURN offers TURN at the URL, unless that leads to a proxy, which passes only HTTP, or TURN of its kind has a port of its own.
func (p *plan) planSharedTURN(u *url.URL) {
	scheme, port, own := "turn", "80", p.TURNListen
	if u.Scheme == "https" {
		scheme, port, own = "turns", "443", p.TURNTLSListen
	}
	proxied := u.Scheme == "https" && !p.https || strings.Trim(u.Path, "/") != ""
	if p.TURN != off && own == "" && !proxied {
		p.sharedTURN = scheme + ":" + net.JoinHostPort(p.host, cmp.Or(u.Port(), port))
	}
}

// everywhere is the default place to listen: all addresses, unless the URL is a loopback one.
func (p *plan) everywhere(port string) string {
	if isLoopback(p.host) {
		return net.JoinHostPort(strings.Replace(p.host, "localhost", "127.0.0.1", 1), port)
	}
	return ":" + port
}

func (p *plan) planMedia(ctx context.Context) error {
	for _, text := range p.MediaAdvertise {
		addr, err := netip.ParseAddrPort(text)
		if ip, ipErr := netip.ParseAddr(text); ipErr == nil {
			addr, err = netip.AddrPortFrom(ip, 0), nil
		}
		if err != nil || addr.Addr().IsUnspecified() {
			return wrong("media-advertise", "%q is not an IP address that clients can reach", text)
		}
		p.mediaAdvertise = append(p.mediaAdvertise, netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port()))
	}
	if len(p.mediaAdvertise) == 0 {
		host, _, _ := net.SplitHostPort(p.everywhere("0"))
		ips, err := p.lookUp(ctx, "ip", cmp.Or(host, p.host))
		if err != nil {
			return wrong("media-advertise", "is needed, since the host of --url has no address: %w", err)
		}
		for _, ip := range ips {
			p.mediaAdvertise = append(p.mediaAdvertise, netip.AddrPortFrom(ip.Unmap(), 0))
		}
		if err := checkResolved(p.host, p.mediaAdvertise); err != nil {
			return err
		}
	}

	ip := netip.IPv4Unspecified()
	switch first := p.mediaAdvertise[0].Addr(); {
	case p.MediaListen != "":
		var err error
		if ip, err = netip.ParseAddr(p.MediaListen); err != nil {
			return wrong("media-listen", "%q is not an IP address", p.MediaListen)
		}
	case first.IsLoopback() && len(p.mediaAdvertise) == 1:
		ip = first
	case slices.ContainsFunc(p.mediaAdvertise, func(a netip.AddrPort) bool { return a.Addr().Is6() }):
		ip = netip.IPv6Unspecified()
	}
	p.mediaListen = netip.AddrPortFrom(ip, p.MediaPort)
	return nil
}

// checkResolved refuses to advertise what the URL's host means on this machine if it may mean something
// else to clients. Behind a cloud's 1:1 NAT, a public name has a private address from the inside.
func checkResolved(host string, addresses []netip.AddrPort) error {
	if _, err := netip.ParseAddr(host); err == nil || isLoopback(host) {
		return nil
	}
	var private netip.Addr
	publicIPv4 := false // many clients have no IPv6
	for _, address := range addresses {
		switch ip := address.Addr(); {
		case ip.IsLoopback():
			return wrong("media-advertise", "is needed, since %s is a loopback address on this machine", host)
		case ip.IsPrivate() || ip.IsLinkLocalUnicast() || carrierNAT.Contains(ip):
			private = cmp.Or(private, ip)
		case ip.Is4():
			publicIPv4 = true
		}
	}
	if !private.IsValid() || publicIPv4 || isPrivateName(host) {
		return nil
	}
	return wrong("media-advertise", "is needed, since %s has the private address %s on this machine. Behind a NAT, give the node's public address. "+
		"If clients are on the private network, say --media-advertise %[2]s", host, private)
}

// carrierNAT is the shared address space of RFC 6598, which clouds also use inside.
var carrierNAT = netip.MustParsePrefix("100.64.0.0/10")

// isPrivateName reports whether only a private network can resolve a name, so that its clients are inside too.
func isPrivateName(host string) bool {
	host = strings.ToLower(strings.TrimSuffix(host, "."))
	reserved := func(suffix string) bool { return strings.HasSuffix(host, suffix) }
	return !strings.Contains(host, ".") || slices.ContainsFunc([]string{".internal", ".local", ".home.arpa"}, reserved)
}

func (p *plan) planStore() error {
	if len(p.StoreEndpoints) > 0 {
		return p.checkExternalStore()
	}
	if p.StoreCA+p.StoreCert+p.StoreKey != "" {
		return wrong("store-endpoints", "is needed with --store-ca, --store-cert and --store-key")
	}
	p.members = map[string]string{}
	for _, entry := range p.StoreMembers {
		name, address, _ := strings.Cut(entry, "=")
		if room.ValidateID("", name) != nil || address == "" || p.members[name] != "" {
			return wrong("store-members", "%q is not NAME=HOST:PORT with a name of its own", entry)
		}
		if err := checkAdvertised("store-members", address); err != nil {
			return err
		}
		p.members[name] = address
	}
	if n := len(p.members); n != 0 && n != 1 && n != 3 && n != 5 {
		return wrong("store-members", "must list 1, 3 or 5 nodes, not %d", n)
	}
	address, isMember := p.members[p.Name]
	switch {
	case len(p.members) == 0:
		p.StoreListen = cmp.Or(p.StoreListen, net.JoinHostPort("127.0.0.1", defaultStorePort))
	case isMember:
		_, port, _ := net.SplitHostPort(address)
		p.StoreListen = cmp.Or(p.StoreListen, p.everywhere(port))
	case p.StoreListen != "":
		return wrong("store-listen", "is set, but --store-members does not list %s", p.Name)
	}
	if p.StoreListen != "" && p.DataDir == "" {
		return wrong("data-dir", "is needed on a node that embeds the store")
	}
	return nil
}

func (p *plan) checkExternalStore() error {
	if len(p.StoreMembers) > 0 || p.StoreListen != "" {
		return wrong("store-endpoints", "cannot go with --store-members or --store-listen")
	}
	for _, address := range p.StoreEndpoints {
		if err := checkAdvertised("store-endpoints", address); err != nil {
			return err
		}
		host, _, _ := net.SplitHostPort(address)
		given := []string{p.StoreCA, p.StoreCert, p.StoreKey}
		if slices.Contains(given, "") && (!isLoopback(host) || cmp.Or(given...) != "") {
			return errors.New("--store-ca, --store-cert and --store-key: all three are needed, unless the etcd is on loopback without TLS")
		}
	}
	return nil
}

func isBaseURL(u *url.URL) bool {
	reachable := !isWildcard(u.Hostname()) && (u.Port() == "" || isPort(u.Port()))
	return reachable && (u.Scheme == "http" || u.Scheme == "https") && u.RawQuery == "" && u.Fragment == "" && u.User == nil
}

func isPort(text string) bool {
	port, err := strconv.ParseUint(text, 10, 16)
	return err == nil && port != 0
}

func isLoopback(host string) bool {
	ip, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && ip.IsLoopback()
}

func isWildcard(host string) bool {
	ip, err := netip.ParseAddr(host)
	return host == "" || err == nil && ip.IsUnspecified()
}
