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
	if f.flaps && d.chance(d.flapping) {
		out, back := max(0.5, (to-from)/pick(d, 2.0, 2, 4, 10)), pick(d, 0.4, 0.4, 2)
		for at := from + d.between(out/2, out); at+back < to; at += d.between(out/2, out) {
			d.at(at, f.cure)
			at += d.between(back/4, back)
			d.at(at, f.begin...)
		}
	}
	d.at(to, f.cure)
}

func (d *drawing) anyFault(node string) fault {
	if d.chance(d.partings) {
		return cuts(d.sever(node, pick(d, "*", "*", d.someOthers(node))) + d.traffic())
	}
	switch share := d.random.IntN(100); {
	case share < 30:
		return fault{begin: []string{"kill " + node}, cure: "up " + node + d.disk()}
	case share < 46:
		return fault{begin: []string{"stop " + node}, cure: "cont " + node, flaps: true}
	case share < 58:
		return fault{begin: []string{fmt.Sprintf("starve %s %d", node, pick(d, 2, 5, 10, 30, 60))}, cure: "cont " + node}
	case share < 68:
		return d.storeTrouble(node)
	case share < 82:
		return cuts(d.sever(node, "c") + pick(d, "", "", "", " udp", " tcp"))
	case share < 91:
		return cuts(d.sever(node, pick(d, "*", d.someOthers(node)))+d.traffic(), d.sever(node, "c"))
	case share < 97:
		return cuts(fmt.Sprintf("lose %s %d", node, pick(d, 10, 30, 60)))
	}
	return cuts(fmt.Sprintf("lag %s %d", node, pick(d, 10, 40)))
}

func cuts(steps ...string) fault { return fault{begin: steps, cure: "heal", flaps: true} }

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
