package main

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/lab"
	"github.com/brightbay/brightrelay/tools/audit/peer"
)

// tcpStall is about what five losses in a row cost TCP.
const tcpStall = 4 * time.Second

var (
	atNewStandby = fault{"kill, at a new standby", false, (*saboteur).killParted}
	// atStalledStandby forces the bad luck that atNewStandby waits for, so it is made only when asked for.
	atStalledStandby = fault{"kill, at a new standby, TCP stalled", false, (*saboteur).killParted}
)

// aimAtNewStandby cuts an owner's heartbeats from a standby, so that it picks another while no room moves.
// It returns as the last of the owner's regulars connects to a new standby, from when all are promised 3 s.
// The first to connect loses TCP to that standby for the time of stall.
func aimAtNewStandby(stall time.Duration) func(*saboteur) (*lab.Node, string, error) {
	return func(s *saboteur) (*lab.Node, string, error) {
		before := pick(s.random, s.school.regulars...).Standing()
		owner := s.named(before.Owner)
		if err := s.network.Part(owner, s.named(before.Standby), lab.PeerPort); err != nil {
			return nil, "", err
		}
		unready := func(now peer.Standing) bool {
			return now.Owner == before.Owner && (!now.Settled || now.Standby == before.Standby)
		}
		moment, stalled := "the owner", false
		var waiting []*peer.Client
		for deadline := time.Now().Add(recoveryLimit); s.ctx.Err() == nil; time.Sleep(time.Millisecond) {
			var still []*peer.Client
			for _, client := range s.school.regulars {
				if now := client.Standing(); unready(now) {
					still = append(still, client)
				} else if slices.Contains(waiting, client) {
					moment = fmt.Sprintf("the owner as %v connects", client.Person)
					if !stalled {
						stalled = true
						s.network.Stall(client.Dialer.Local, s.named(now.Standby), stall)
					}
				}
			}
			if waiting = still; len(waiting) == 0 {
				break
			}
			if time.Now().After(deadline) {
				s.school.api.recorder.Mishap("%v has no new standby %v after %s was cut from %s", waiting[0].Person, recoveryLimit, before.Owner, before.Standby)
				break
			}
		}
		return owner, moment, nil
	}
}

// killParted kills an owner that is cut from its former standby. The cut ends with it, so this is a single fault.
func (s *saboteur) killParted(node *lab.Node) error {
	node.Stop(syscall.SIGKILL)
	err := s.network.Heal()
	s.outage()
	return errors.Join(err, node.Start(lab.Kept))
}
