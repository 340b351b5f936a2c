package sim

import "time"

// classSize draws mostly pairs, and some classes that cost 28 times as much. The relays here are far
// smaller than real ones, so large clusters, in which a standby's share is small too, have no such classes.
func (w *world) classSize() int {
	switch draw := w.random.IntN(100); {
	case draw < 80:
		return 2
	case draw < 95 || len(w.nodes) >= 40:
		return 3 + w.random.IntN(2)
	default:
		return 5 + w.random.IntN(4)
	}
}

// fill starts lessons, within the given time, for a share of the cluster's capacity.
func (w *world) fill(share float64, within time.Duration) {
	var streams float64
	for _, n := range w.nodes {
		streams += share * float64(n.capacity)
	}
	for streams > 0 {
		members := w.classSize()
		streams -= float64(members * (members - 1))
		w.after(w.between(0, within), func() { w.newLesson(members, time.Second) })
	}
}

// churn has something happen to some lesson once in each period, until stop is called.
func (w *world) churn(period time.Duration) (stop func()) {
	stopped := false
	var next func()
	next = func() {
		if !stopped {
			w.disturb(pick(w, w.lessons))
			w.after(w.between(0, 2*period), next)
		}
	}
	next()
	return func() { stopped = true }
}

func (w *world) disturb(l *class) {
	c := pick(w, l.clients)
	switch draw := w.random.IntN(100); {
	case l.over:
	case draw < 65:
		w.change(l, func() {})
	case draw < 85: // it ends, and another begins
		l.over = true
		for _, c := range l.clients {
			w.after(w.between(0, time.Second), c.leave)
		}
		w.newLesson(len(l.clients), time.Second)
	case draw < 97 && !c.offline: // an outage of its own access link
		w.log("%s of %s is offline", c.key(), l.id)
		c.offline = true
		w.after(w.between(300*ms, 900*ms), func() { c.offline = c.gone })
	default:
		w.log("%s of %s vanishes", c.key(), l.id)
		c.vanish()
	}
}
