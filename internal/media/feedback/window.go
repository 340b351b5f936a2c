package feedback

import "github.com/brightbay/brightrelay/internal/media/unit"

// leastWindow is three full packets, so that one loss does not stop the reports.
const leastWindow = 4000

// WindowFull reports whether more is in flight than a link of this rate carries until its report comes, if it has no queue.
func (p *Path) WindowFull(rate unit.Rate) bool {
	room := max(leastWindow, int(rate.BytesIn(p.leastRTT+p.reportGap)))
	for n := max(p.unreported, p.sends.First()); n < p.sends.End() && room >= 0; n++ {
		room -= int(p.sends.At(n).Size)
	}
	return room < 0
}
