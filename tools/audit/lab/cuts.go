package lab

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"

	"github.com/brightbay/brightrelay/tools/audit/link"
)

// selectors say in ip-rule's words what each kind of traffic between nodes is. No kind is all of it.
var selectors = map[string][]string{
	"":      {""},
	"tcp":   {"ipproto tcp"},
	"udp":   {"ipproto udp"},
	"store": {fmt.Sprint("sport ", storePort), fmt.Sprint("dport ", storePort)},
	"peer":  {fmt.Sprint("sport ", peerPort), fmt.Sprint("dport ", peerPort)},
}

// barrier stops one direction of a path, for one person or, with the zero address, for all.
type barrier struct {
	person netip.Addr
	path   link.Path
	up     bool
}

func (n *Network) barred(person netip.Addr, up bool) func(link.Path) bool {
	return func(path link.Path) bool {
		_, own := n.barriers.Load(barrier{person, path, up})
		_, all := n.barriers.Load(barrier{netip.Addr{}, path, up})
		return own || all
	}
}

func (n *Network) bar(person netip.Addr, node *Node, up bool, traffic string) {
	for kind, tcp := range map[string]bool{"tcp": true, "udp": false} {
		if traffic == "" || traffic == kind {
			n.barriers.Store(barrier{person, link.Path{Relay: node.Address, TCP: tcp}, up}, person.IsValid())
		}
	}
}

// DropPeople silently drops what a node gets from all people and the application, or else what it sends people.
func (n *Network) DropPeople(node *Node, inbound bool, traffic string) error {
	n.bar(netip.Addr{}, node, inbound, traffic)
	if !inbound || traffic == "udp" {
		return nil
	}
	return n.addRules(fmt.Sprintf("pref 5 from %v to %v blackhole", node.Address.Prev(), node.Address))
}

// Side cuts one person from some nodes, both ways, until Unside.
func (n *Network) Side(person netip.Addr, nodes []*Node, traffic string) {
	for _, node := range nodes {
		n.bar(person, node, true, traffic)
		n.bar(person, node, false, traffic)
	}
}

// Unside ends what Side began.
func (n *Network) Unside() { n.lift(true) }

func (n *Network) lift(personal bool) {
	for key, value := range n.barriers.Range {
		if value == personal {
			n.barriers.Delete(key)
		}
	}
}

// Drop silently drops one kind of traffic from some nodes to others, and perhaps the other way too.
func (n *Network) Drop(from, to []*Node, traffic string, bothWays bool) error {
	var rules []string
	for _, pair := range pairs(from, to, bothWays) {
		for _, selector := range selectors[traffic] {
			rules = append(rules, "pref 5 "+pair+" "+selector+" blackhole")
		}
	}
	return n.addRules(rules...)
}

// Impair puts a link between a node and the others. It runs until ctx ends.
func (n *Network) Impair(ctx context.Context, node *Node, others []*Node, shape link.Shape) error {
	n.poor.Store(node.Address, link.New(ctx, shape, rand.Uint64()))
	var rules []string
	for _, pair := range pairs([]*Node{node}, others, true) {
		rules = append(rules, "pref 22 "+pair+" lookup 100")
	}
	return n.addRules(rules...)
}

func pairs(from, to []*Node, bothWays bool) (selectors []string) {
	for _, a := range from {
		for _, b := range to {
			if a != b {
				selectors = append(selectors, fmt.Sprintf("from %v to %v", a.Address, b.Address))
			}
		}
	}
	if bothWays {
		selectors = append(selectors, pairs(to, from, false)...)
	}
	return selectors
}

func (n *Network) addRules(rules ...string) error {
	var script strings.Builder
	for _, rule := range rules {
		if !slices.Contains(n.rules, rule) {
			n.rules = append(n.rules, rule)
			script.WriteString("rule add " + rule + "\n")
		}
	}
	return ip("", script.String())
}

// Heal ends every cut and impairment, but not Side.
func (n *Network) Heal() error {
	n.lift(false)
	var script strings.Builder
	for _, rule := range n.rules {
		script.WriteString("rule del " + rule + "\n")
	}
	n.rules = nil
	defer n.poor.Clear()
	return ip("", script.String())
}
