package script

import "fmt"

// fault is the steps that begin one, and the step that cures it.
type fault struct {
	begin []string
	cure  string
	// flaps says that it may come and go.
	flaps bool
}

// inflict places a fault in the episode. One that flaps either comes and goes quickly, or lets a moment through now and then.
func (d *drawing) inflict(f fault, from, to float64) {
	d.at(from, f.begin...)
	if f.flaps && d.chance(0.25) {
		out, back := pick(d, 0.5, 2, 14), pick(d, 0.4, 0.4, 2)
		for at := from + d.between(out/2, out); at+back < to; at += d.between(out/2, out) {
			d.at(at, f.cure)
			at += d.between(back/4, back)
			d.at(at, f.begin...)
		}
	}
	d.at(to, f.cure)
}

func (d *drawing) anyFault(node string) fault {
	switch share := d.random.IntN(100); {
	case share < 18:
		return fault{begin: []string{"kill " + node}, cure: "up " + node + d.disk()}
	case share < 28:
		return fault{begin: []string{"stop " + node}, cure: "cont " + node, flaps: true}
	case share < 36:
		return fault{begin: []string{fmt.Sprintf("starve %s %d", node, pick(d, 2, 5, 10, 30, 60))}, cure: "cont " + node}
	case share < 42:
		return d.storeTrouble(node)
	}
	return fault{begin: d.anyCut(node), cure: "heal", flaps: true}
}

func (d *drawing) anyCut(node string) []string {
	switch share := d.random.IntN(100); {
	case share < 45:
		return []string{d.sever(node, "*") + d.traffic()}
	case share < 68:
		return []string{d.sever(node, d.someOthers(node)) + d.traffic()}
	case share < 82:
		return []string{d.sever(node, "c") + pick(d, "", "", "", " udp", " tcp")}
	case share < 90:
		return []string{d.sever(node, pick(d, "*", "*", d.someOthers(node))), d.sever(node, "c")}
	case share < 97:
		return []string{fmt.Sprintf("lose %s %d", node, pick(d, 10, 30, 60))}
	}
	return []string{fmt.Sprintf("lag %s %d", node, pick(d, 10, 40))}
}

// sever draws a direction.
func (d *drawing) sever(a, b string) string {
	return pick(d, "cut "+a+" "+b, "cut "+a+" "+b, "drop "+a+" "+b, "drop "+b+" "+a)
}

func (d *drawing) traffic() string {
	return pick(d, "", "", "", "", " udp", " udp", " tcp", " store", " peer")
}

// someOthers names a peer or two. A letter may turn out to be the node itself, which is then left out.
func (d *drawing) someOthers(node string) string {
	if node == "R" {
		return pick(d, "S", "SL", "SA", "12")
	}
	return pick(d, "BC", "RB", "RS", "12")
}

func (d *drawing) storeTrouble(nodes string) fault {
	word := pick(d, "stopchild", "stopchild", "killchild", "fill")
	return fault{begin: []string{word + " " + nodes}, cure: "cont " + nodes, flaps: word == "stopchild"}
}

func (d *drawing) orderlyStop(node string) fault {
	if d.chance(0.5) {
		return fault{begin: []string{"drain " + node}, cure: "undrain " + node}
	}
	return fault{begin: []string{"term " + node}, cure: "up " + node + d.disk()}
}

// disk spoils no more disks than the store can lose.
func (d *drawing) disk() string {
	if d.badDisks == 0 || d.chance(0.35) {
		return ""
	}
	d.badDisks--
	return pick(d, " old", " old", " old", " empty", " empty", " damaged", " flipped")
}
