package signal

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/room"
)

func TestADialStandsInForRepliesOnlyWhileTheOwnerGoesOnHearingNobody(t *testing.T) {
	const enough = int(strandedAfter / UnheardEvery)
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
		"nd" + "n.n.n." + strings.Repeat("n", enough-6):   len(everyone), // reports get lost
		"nd" + "n.....nd" + strings.Repeat("n", enough-1): 0,
	} {
		l := &lesson{
			hub:    &Hub{config: Config{Relay: "standby"}, Directory: &complaints{}},
			record: room.Room{Standby: "standby", Clients: []string{"1", "2"}}, complaints: map[string]complaint{},
			unheardAt: time.Now(),
		}
		for _, step := range script {
			if step == 'd' {
				l.stranding.searched(l.unheardAt)
				continue
			}
			l.unheardAt = l.unheardAt.Add(UnheardEvery)
			l.weighDials(map[rune][]string{'n': everyone, 'o': everyone[:1]}[step])
		}
		if len(l.complaints) != want {
			t.Errorf("%s: %d complaints, want %d", script, len(l.complaints), want)
		}
	}
}

func TestTheOwnersWordAndASearchMakeAComplaintAtAStandbyWithNoConnections(t *testing.T) {
	for name, search := range map[string]func(*lesson){
		"a dial that is turned away": func(l *lesson) { l.stranding.searched(time.Now()) },
		// Its session has ended, which stops the search from being repeated.
		"a search on a socket that is kept": func(l *lesson) { l.noteSearch(&session{ended: true}, nil) },
	} {
		synctest.Test(t, func(t *testing.T) {
			heard := &complaints{}
			hub := &Hub{config: Config{Relay: "standby"}, Directory: heard}
			l := &lesson{hub: hub, record: room.Room{Owner: "owner", Standby: "standby", Clients: []string{"1"}}, complaints: map[string]complaint{}}
			hub.lessons = map[string]*lesson{"maths": l}
			tellForASecond := func() {
				for range time.Second / UnheardEvery {
					time.Sleep(UnheardEvery)
					hub.TellUnheard("owner", map[string][]string{"maths": {"ann"}}, true)
				}
			}
			if tellForASecond(); heard.count > 0 {
				t.Error("the owner's word alone made a complaint")
			}
			search(l)
			if tellForASecond(); heard.count == 0 {
				t.Errorf("a second after %s, there is no complaint", name)
			}
		})
	}
}
