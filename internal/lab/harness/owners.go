package harness

import (
	"time"

	"github.com/prometheus/procfs"
)

type socketKey struct {
	network string
	port    uint16
	// to is the port that a stream leads to. Linux gives one outgoing port to several streams, if those differ.
	to uint16
}

func keyOf(network string, port, to uint16) socketKey {
	if network == "udp" {
		to = 0
	}
	return socketKey{network, port, to}
}

// ownerOf names the node that has a socket, by way of /proc. Nothing in a
// connection from one node to another says who dialled it.
func (c *Cluster) ownerOf(socket socketKey) int {
	if n := c.find(func(n *Node) bool { return socket.network == "udp" && n.peer.listen.Port() == socket.port }); n != nil {
		return n.Index
	}
	asked := time.Now()
	c.owners.Lock()
	defer c.owners.Unlock()
	if c.owners.read.Before(asked) { // those who queue here share one reading
		c.owners.read, c.owners.ports = time.Now(), c.readOwners()
	}
	if node, ok := c.owners.ports[socket]; ok {
		return node
	}
	return Clients
}

func (c *Cluster) readOwners() map[socketKey]int {
	nodeOf, groups := map[uint64]int{}, processGroups()
	for _, n := range c.Nodes {
		if p := n.current(); p != nil {
			for _, inode := range p.sockets(groups) {
				nodeOf[inode] = n.Index
			}
		}
	}
	ports := map[socketKey]int{}
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return ports
	}
	// A table that cannot be read leaves its sockets to Clients.
	tcp, _ := fs.NetTCP() //nolint:staticcheck // its successor needs netlink
	udp, _ := fs.NetUDP()
	for network, table := range map[string]procfs.NetIPSocket{"tcp": procfs.NetIPSocket(tcp), "udp": procfs.NetIPSocket(udp)} {
		for _, socket := range table {
			if node, ok := nodeOf[socket.Inode]; ok {
				ports[keyOf(network, uint16(socket.LocalPort), uint16(socket.RemPort))] = node
			}
		}
	}
	return ports
}
