package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/room"
)

const (
	defaultPeerPort  = "7441"
	defaultStorePort = "7442"
)

// Settings are the flags of `serve`. Empty addresses follow from URL.
type Settings struct {
	Config  string `env:"CONFIG" placeholder:"FILE" help:"A YAML file of settings, named as these flags are."`
	Name    string `env:"NAME" required:"" help:"This node's name. No two nodes may share one."`
	URL     string `env:"URL" required:"" help:"Where clients reach this node, such as https://relay1.example.com:7440."`
	Keys    string `env:"KEYS" required:"" placeholder:"DIR" help:"The cluster's secrets, made by 'brightrelay keys'."`
	DataDir string `env:"DATA_DIR" placeholder:"DIR" help:"Where a member of the store keeps its data."`
	Zone    string `env:"ZONE" help:"A room's standby goes to another zone, where there is one."`

	Listen        string `env:"LISTEN" group:"HTTP" placeholder:"HOST:PORT" help:"Default: the port of --url."`
	TLSCert       string `env:"TLS_CERT" group:"HTTP" placeholder:"FILE" help:"Default: server.crt in --keys. Read again every minute."`
	TLSKey        string `env:"TLS_KEY" group:"HTTP" placeholder:"FILE" help:"Default: server.key in --keys."`
	PlainHTTP     bool   `env:"PLAIN_HTTP" group:"HTTP" help:"Listen without TLS, as behind a proxy that ends it."`
	MetricsListen string `env:"METRICS_LISTEN" group:"HTTP" placeholder:"HOST:PORT" help:"Serve /metrics here, in plain HTTP, and not on --listen."`
	Pprof         bool   `env:"PPROF" group:"HTTP" help:"Serve /debug/pprof/ to holders of the API key."`

	MediaListen    string   `env:"MEDIA_LISTEN" group:"Media" placeholder:"IP" help:"Default: every address."`
	MediaAdvertise []string `env:"MEDIA_ADVERTISE" group:"Media" placeholder:"IP" help:"Where clients send media: IP, or IP:PORT if a NAT changes the first port. Default: the addresses of --url."`
	MediaPort      uint16   `env:"MEDIA_PORT" group:"Media" default:"7450" help:"The first of one UDP port for each shard. 0 takes free ones."`
	Shards         int      `env:"SHARDS" group:"Media" help:"Forwarding threads. Default: one for each core."`

	TURNListen       string `env:"TURN_LISTEN" group:"TURN" placeholder:"HOST:PORT" help:"Serve TURN over TCP, for networks that block UDP."`
	TURNAdvertise    string `env:"TURN_ADVERTISE" group:"TURN" placeholder:"HOST:PORT" help:"Default: the host of --url, and the port above."`
	TURNTLSListen    string `name:"turn-tls-listen" env:"TURN_TLS_LISTEN" group:"TURN" placeholder:"HOST:PORT" help:"Serve TURN over TLS, with the certificate of --tls-cert."`
	TURNTLSAdvertise string `name:"turn-tls-advertise" env:"TURN_TLS_ADVERTISE" group:"TURN" placeholder:"HOST:PORT" help:"Default: the host of --url, and the port above."`

	PeerListen     string        `env:"PEER_LISTEN" group:"Cluster" placeholder:"HOST:PORT" help:"UDP and TCP, for other nodes. Default: port 7441."`
	PeerAdvertise  string        `env:"PEER_ADVERTISE" group:"Cluster" placeholder:"HOST:PORT" help:"Default: the address above, or the host of --url with its port."`
	Capacity       int           `env:"CAPACITY" group:"Cluster" default:"4500" help:"Outgoing video streams that this relay can carry, a dead neighbour's share included."`
	MaxConnections int           `env:"MAX_CONNECTIONS" group:"Cluster" default:"40000" help:"WebSockets that this node accepts."`
	DrainTimeout   time.Duration `env:"DRAIN_TIMEOUT" group:"Cluster" default:"30s" help:"How long SIGTERM waits for the rooms to move."`
	RoomExpiry     time.Duration `env:"ROOM_EXPIRY" group:"Cluster" default:"168h" help:"Delete a room that nobody has changed or been in for this long."`

	StoreMembers   []string `env:"STORE_MEMBERS" group:"Store" placeholder:"NAME=HOST:PORT" help:"The 1, 3 or 5 nodes that embed the store; the same on every node. Default: this node alone."`
	StoreListen    string   `env:"STORE_LISTEN" group:"Store" placeholder:"HOST:PORT" help:"Default: the port of this node's entry above, or 7442."`
	StoreEndpoints []string `env:"STORE_ENDPOINTS" group:"Store" placeholder:"HOST:PORT" help:"Use an external etcd instead."`
	StoreCA        string   `env:"STORE_CA" group:"Store" placeholder:"FILE" help:"The external etcd's authority."`
	StoreCert      string   `env:"STORE_CERT" group:"Store" placeholder:"FILE" help:"This node's certificate for the external etcd."`
	StoreKey       string   `env:"STORE_KEY" group:"Store" placeholder:"FILE" help:"That certificate's key."`

	LogLevel  slog.Level `env:"LOG_LEVEL" group:"Logs" default:"info" help:"debug, info, warn or error."`
	LogFormat string     `env:"LOG_FORMAT" group:"Logs" default:"json" enum:"json,text" help:"json or text."`
}

// plan is Settings that have been checked, with every default filled in.
type plan struct {
	Settings
	host           string // of the URL
	https          bool   // this node ends TLS itself
	mediaListen    netip.AddrPort
	mediaAdvertise []netip.AddrPort
	members        map[string]string
}

// wrong blames a setting.
func wrong(key, format string, args ...any) error {
	return fmt.Errorf("--%s: %w", key, fmt.Errorf(format, args...))
}

func newPlan(ctx context.Context, s Settings) (*plan, error) {
	p := &plan{Settings: s}
	if err := cmp.Or(p.checkValues(), p.planHTTP()); err != nil {
		return nil, err
	}
	p.PeerListen = cmp.Or(p.PeerListen, p.everywhere(defaultPeerPort))
	return p, cmp.Or(p.planMedia(ctx), p.planStore())
}

func (p *plan) checkValues() error {
	if err := room.ValidateID("--name", p.Name); err != nil {
		return err
	}
	const maxShards = 1024
	switch {
	case p.Capacity < 2:
		return wrong("capacity", "must be at least 2, the streams of one pair")
	case p.Shards < 0 || p.Shards > maxShards:
		return wrong("shards", "must be from 1 to %d", maxShards)
	case p.MaxConnections < 1:
		return wrong("max-connections", "must be at least 1")
	case p.DrainTimeout < 0:
		return wrong("drain-timeout", "must not be negative")
	case p.RoomExpiry < time.Second:
		return wrong("room-expiry", "must be at least 1s")
	case (p.TLSCert == "") != (p.TLSKey == ""):
		return wrong("tls-cert", "goes with --tls-key; give both or neither")
	}
	return cmp.Or(
		checkAdvertised("peer-advertise", p.PeerAdvertise),
		checkAdvertised("turn-advertise", p.TURNAdvertise),
		checkAdvertised("turn-tls-advertise", p.TURNTLSAdvertise))
}

// checkAdvertised checks an address, if there is one, that others must dial.
func checkAdvertised(key, address string) error {
	if address == "" {
		return nil
	}
	host, port, err := net.SplitHostPort(address)
	if number, _ := strconv.ParseUint(port, 10, 16); err != nil || number == 0 || isWildcard(host) {
		return wrong(key, "%q is not a HOST:PORT that others can reach", address)
	}
	return nil
}

func (p *plan) planHTTP() error {
	u, err := url.Parse(p.URL)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || isWildcard(u.Hostname()) || u.RawQuery != "" || u.Fragment != "" || u.User != nil {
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
	return nil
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
		addr, err := netip.ParseAddrPort(strings.TrimSpace(text))
		if ip, ipErr := netip.ParseAddr(strings.TrimSpace(text)); ipErr == nil {
			addr, err = netip.AddrPortFrom(ip, 0), nil
		}
		if err != nil || addr.Addr().IsUnspecified() {
			return wrong("media-advertise", "%q is not an IP address that clients can reach", text)
		}
		p.mediaAdvertise = append(p.mediaAdvertise, addr)
	}
	if len(p.mediaAdvertise) == 0 {
		host, _, _ := net.SplitHostPort(p.everywhere("0"))
		ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip", cmp.Or(host, p.host))
		if err != nil {
			return wrong("media-advertise", "is needed, since the host of --url has no address: %w", err)
		}
		for _, ip := range ips {
			if ip.IsLoopback() && host == "" {
				return wrong("media-advertise", "is needed, since %s is a loopback address on this machine", p.host)
			}
			p.mediaAdvertise = append(p.mediaAdvertise, netip.AddrPortFrom(ip.Unmap(), 0))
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

func (p *plan) planStore() error {
	if len(p.StoreEndpoints) > 0 {
		return p.checkExternalStore()
	}
	if p.StoreCA+p.StoreCert+p.StoreKey != "" {
		return wrong("store-endpoints", "is needed with --store-ca, --store-cert and --store-key")
	}
	p.members = map[string]string{}
	for _, entry := range p.StoreMembers {
		name, address, _ := strings.Cut(strings.TrimSpace(entry), "=")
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

func isLoopback(host string) bool {
	ip, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && ip.IsLoopback()
}

func isWildcard(host string) bool {
	ip, err := netip.ParseAddr(host)
	return host == "" || err == nil && ip.IsUnspecified()
}
