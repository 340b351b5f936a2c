package feedback

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/unit"
)

// leastWindow is three full packets, so that one loss does not stop the reports.
const leastWindow = 4000

// WindowFull reports whether more is in flight than a link of this rate and round trip carries until a report comes.
func (p *Path) WindowFull(rate unit.Rate, rtt time.Duration) bool {
	room := max(leastWindow, int(rate.BytesIn(rtt+p.reportGap)))
	for n := max(p.unreported, p.sends.First()); n < p.sends.End() && room >= 0; n++ {
		room -= int(p.sends.At(n).Size)
	}
	return room < 0
}
