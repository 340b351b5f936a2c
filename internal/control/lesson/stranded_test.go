package lesson

import (
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/lesson/reach"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestADialStandsInForRepliesOnlyWhileTheOwnerGoesOnHearingNobody(t *testing.T) {
	const enough = 12 // reports
	everyone := []string{"ann", "bob"}
	// A script has a step for each report: n is nobody heard, o is one heard, and . is all heard. At d a dial is turned away.
	for script, want := range map[string]int{
		"nd" + strings.Repeat("n", enough):                len(everyone),
		"nd" + strings.Repeat("nd", enough):               len(everyone),
		"nd" + strings.Repeat("n", enough-1):              0,
		strings.Repeat("n", 10*enough):                    0, // an outage that they share
		"d" + strings.Repeat("n", 10*enough):              0, // the dial came before it
		"od" + strings.Repeat("o", 10*enough):             0,
		"nd" + "n....." + strings.Repeat("n", 10*enough):  0, // their links came back, and the owner heard them
		"nd" + "nooooo" + strings.Repeat("n", 10*enough):  0,
		"nd" + "n.n.n." + strings.Repeat("n", enough-3):   len(everyone), // reports get lost
		"nd" + "n.n.n." + strings.Repeat("n", enough-6):   len(everyone),
		"nd" + "n.n.n." + strings.Repeat("n", enough-7):   0,
		"nd" + "n.....nd" + strings.Repeat("n", enough-1): 0,
	} {
		l := newRig("standby", room.Room{Standby: "standby", Clients: []string{"1", "2"}})
		for _, step := range script {
			if step == 'd' {
				l.deafness.searched = true
				continue
			}
			l.wait(reach.UnheardEvery)
			l.TellUnheard("", map[rune][]string{'n': everyone, 'o': everyone[:1]}[step])
		}
		if len(l.complaints) != want {
			t.Errorf("%s: %d complaints, want %d", script, len(l.complaints), want)
		}
	}
}

func TestTheOwnersReportAndASearchMakeAComplaintAtAStandbyWithNoConnections(t *testing.T) {
	for name, search := range map[string]func(*rig){
		"a dial that is turned away": func(l *rig) { l.redirect(&Channel{Join: protocol.Join{Unreached: "another"}}, protocol.Route{}) },
		// Its session has ended, which stops the search from being repeated.
		"a search on a channel that is kept": func(l *rig) { l.noteSearch(&Session{stage: ended}, &Channel{}) },
	} {
		l := newRig("standby", room.Room{Owner: "owner", Standby: "standby", Clients: []string{"1"}})
		tellForASecond := func() {
			for range time.Second / reach.UnheardEvery {
				l.wait(reach.UnheardEvery)
				l.TellUnheard("owner", []string{"ann"})
			}
		}
		if tellForASecond(); len(emitted[Complained](l)) > 0 {
			t.Error("the owner's report alone made a complaint")
		}
		search(l)
		if tellForASecond(); len(emitted[Complained](l)) == 0 {
			t.Errorf("a second after %s, there is no complaint", name)
		}
	}
}
