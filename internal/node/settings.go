package node

import (
	"log/slog"
	"time"
)

// Settings are the flags of `serve`. Empty addresses follow from URL. journal/switches.md weighs those that are off by default.
type Settings struct {
	Config string `env:"CONFIG" placeholder:"FILE" help:"A YAML file of settings, named as these flags are."`
	Name   string `env:"NAME" required:"" help:"This node's name. No two nodes may share one."`
	URL    string `env:"URL" required:"" help:"Where clients reach this node, such as https://relay1.example.com."`
	// ClusterURL keeps tokens valid while relays are replaced. Only the operator can make such a name: journal/cluster-url.md.
	ClusterURL string `env:"CLUSTER_URL" help:"One name for all nodes, behind a balancer or proxy. Every token carries it."`
	Keys       string `env:"KEYS" required:"" placeholder:"DIR" help:"The cluster's secrets, made by 'brightrelay keys'."`
	DataDir    string `env:"DATA_DIR" placeholder:"DIR" help:"Where a member of the store keeps its data, and any node its reports."`
	// Zone lets a lesson outlive a whole rack or site. Only the operator knows it: set it where nodes share such a risk.
	Zone string `env:"ZONE" help:"Names the relays that may fail together. Standbys go to other zones, and admission keeps slack for the largest."`
	// Region keeps lessons near their people, which is worth 4 dB across an ocean. Set it where nodes are tens of milliseconds apart: journal/regions.md.
	Region string `env:"REGION" help:"Names the relays that are near each other. A room may name the region that it runs in."`

	Listen  string `env:"LISTEN" group:"HTTP" placeholder:"HOST:PORT" help:"Default: the port of --url."`
	TLSCert string `env:"TLS_CERT" group:"HTTP" placeholder:"FILE" help:"Default: server.crt in --keys. Reloaded when it changes."`
	TLSKey  string `env:"TLS_KEY" group:"HTTP" placeholder:"FILE" help:"Default: server.key in --keys."`
	// PlainHTTP saves a second TLS layer, but exposes tokens. Set it only behind a proxy that ends TLS.
	PlainHTTP bool `env:"PLAIN_HTTP" group:"HTTP" help:"Listen without TLS, as behind a proxy that ends it."`
	// MetricsListen spares a scraper the API key, but opens a port without one. Set it on a private network.
	MetricsListen string `env:"METRICS_LISTEN" group:"HTTP" placeholder:"HOST:PORT" help:"Serve /metrics here too, in plain HTTP and with no key."`
	// Pprof shows where time and memory go, but a profile slows the relay. Set it while you look for a cause.
	Pprof bool `env:"PPROF" group:"HTTP" help:"Serve /debug/pprof/ to holders of the API key."`

	MediaListen    string   `env:"MEDIA_LISTEN" group:"Media" placeholder:"IP" help:"Default: every address."`
	MediaAdvertise []string `env:"MEDIA_ADVERTISE" group:"Media" placeholder:"IP" help:"Where clients send media: IP, or IP:PORT if a NAT changes the first port. Default: the addresses of --url."`
	MediaPort      uint16   `env:"MEDIA_PORT" group:"Media" default:"7450" help:"The first of one UDP port for each shard. 0 takes free ones."`
	Shards         int      `env:"SHARDS" group:"Media" help:"Forwarding threads. Default: one for each core."`
	// FastPath carries a third more streams on a core. It is off because it needs privileges, and its media passes
	// the host's firewall unseen. Set it where processors are the limit and the firewall is elsewhere: journal/fast-path.md.
	FastPath []string `env:"FAST_PATH" group:"Media" placeholder:"DEVICE" help:"Carry media past the kernel's IP stack and firewall on these network devices. Needs privileges."`

	// TURN on the port of Listen needs nothing else. The four after it are for a port of its own, which a node behind a proxy
	// needs. They are off because they open another public port: journal/turn.md.
	TURN             string `env:"TURN" group:"TURN" default:"on" enum:"on,off" help:"Serve TURN on the port of --url too, for networks that block UDP."`
	TURNListen       string `env:"TURN_LISTEN" group:"TURN" placeholder:"HOST:PORT" help:"Serve TURN over TCP on a port of its own."`
	TURNAdvertise    string `env:"TURN_ADVERTISE" group:"TURN" placeholder:"HOST:PORT" help:"Default: the host of --url, and the port above."`
	TURNTLSListen    string `name:"turn-tls-listen" env:"TURN_TLS_LISTEN" group:"TURN" placeholder:"HOST:PORT" help:"Serve TURN over TLS on a port of its own, with the certificate of --tls-cert."`
	TURNTLSAdvertise string `name:"turn-tls-advertise" env:"TURN_TLS_ADVERTISE" group:"TURN" placeholder:"HOST:PORT" help:"Default: the host of --url, and the port above."`

	PeerListen    string `env:"PEER_LISTEN" group:"Cluster" placeholder:"HOST:PORT" help:"UDP and TCP, for other nodes. Default: port 7441."`
	PeerAdvertise string `env:"PEER_ADVERTISE" group:"Cluster" placeholder:"HOST:PORT" help:"Default: the address above, or its port on the network of --store-members."`
	// Capacity can only lower what the relay measures of its processors. Set it to keep a relay smaller than its machine: journal/capacity.md.
	Capacity int `env:"CAPACITY" group:"Cluster" help:"The most outgoing video streams, a dead neighbour's share included. Default: what the relay finds that it can carry."`
	// Bandwidth keeps the relay from overrunning its link. It cannot measure what a cloud allows it: journal/zones.md.
	Bandwidth      int            `env:"BANDWIDTH" group:"Cluster" placeholder:"MBIT/S" help:"What this node may send. It admits lessons, and pauses videos, to stay within that. Default: no bound."`
	MaxConnections int            `env:"MAX_CONNECTIONS" group:"Cluster" default:"40000" help:"WebSockets that this node accepts."`
	DrainTimeout   time.Duration  `env:"DRAIN_TIMEOUT" group:"Cluster" default:"30s" help:"How long SIGTERM waits for the rooms to move, and for the store to spare its member."`
	StopDelay      *time.Duration `env:"STOP_DELAY" group:"Cluster" help:"How long the node serves on after SIGTERM, so that a balancer sees /readyz fail. Default: 15s with --cluster-url, else 0s."`
	// RoomExpiry bounds the store. It is off since it deletes memberships, also of a room that is booked far ahead.
	// Set it if the application does not delete its rooms: journal/room-expiry.md.
	RoomExpiry time.Duration `env:"ROOM_EXPIRY" group:"Cluster" default:"0" help:"Delete a room that nobody has changed or been in for this long, such as 2160h. With 0, rooms stay until you delete them."`

	// WebhookURL tells the application who attends, for about one more write a lesson. Only the operator knows it: journal/attendance.md.
	WebhookURL string `env:"WEBHOOK_URL" group:"Events and recordings" help:"Post events here, signed with webhook.key. The same on every node."`
	Archive    string `env:"ARCHIVE" group:"Events and recordings" placeholder:"PLACE" help:"A directory or s3://BUCKET/PREFIX, for reports, and for each 'brightrelay record' that names none."`
	// LinkURL lets parents watch recordings. It is off since it needs a public address and a certificate: journal/links.md.
	LinkURL string `env:"LINK_URL" group:"Events and recordings" help:"Where parents and nodes reach the recorders' --link-listen, such as https://videos.example.com."`

	ReportDays   uint16 `env:"REPORT_DAYS" group:"Events and recordings" default:"30" help:"How long lessons' reports are kept. The same on every node."`
	ReportDiskMB uint32 `name:"report-disk-mb" env:"REPORT_DISK_MB" group:"Events and recordings" default:"10000" help:"The most that reports take of --data-dir. Past it the oldest days go."`

	StoreMembers []string `env:"STORE_MEMBERS" group:"Store" placeholder:"NAME=HOST:PORT" help:"The 1, 3 or 5 nodes that embed the store; the same on every node. Default: this node alone."`
	StoreListen  string   `env:"STORE_LISTEN" group:"Store" placeholder:"HOST:PORT" help:"Default: the port of this node's entry above, or 127.0.0.1:7442 when alone."`
	// StoreEndpoints keeps the store off the relays' machines, but gives up the cure for old and damaged disks.
	// Set it if you already run etcd: journal/store.md.
	StoreEndpoints []string `env:"STORE_ENDPOINTS" group:"Store" placeholder:"HOST:PORT" help:"Use an external etcd instead."`
	StoreCA        string   `env:"STORE_CA" group:"Store" placeholder:"FILE" help:"The external etcd's authority."`
	StoreCert      string   `env:"STORE_CERT" group:"Store" placeholder:"FILE" help:"This node's certificate for the external etcd."`
	StoreKey       string   `env:"STORE_KEY" group:"Store" placeholder:"FILE" help:"That certificate's key."`

	LogLevel  slog.Level `env:"LOG_LEVEL" group:"Logs" default:"info" help:"debug, info, warn or error."`
	LogFormat string     `env:"LOG_FORMAT" group:"Logs" default:"json" enum:"json,text" help:"json or text."`

	// LinkGates puts real browsers behind emulated links. It costs each message a file's lookup, so it is for dev and tests: journal/link-emulator.md.
	LinkGates string `hidden:""`

	// staysListed lets a test's node, which cannot be killed, end as if it were.
	staysListed bool
}
