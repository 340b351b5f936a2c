package control

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const audioInterval = 20 * time.Millisecond

// call is a tutor who speaks numbered audio packets to a pupil.
type call struct {
	target       *target
	id           string
	pupilToken   api.Token
	tutor, pupil *client.Client
	spoken       atomic.Uint32 // the number of the last packet sent
	heard        atomic.Uint32 // the highest that the pupil got
	longestGap   atomic.Uint32 // in packets
}

// startCall returns once the pupil hears the tutor. End the call even after an error.
func startCall(ctx context.Context, target *target, id string) (*call, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	c := &call{target: target, id: id}
	var tutorToken api.Token
	err := target.insist(ctx, func(ctx context.Context, node *api.Client) (err error) {
		_, err = node.PutRoom(ctx, id, api.RoomChange{Members: []api.Member{{ID: "tutor", Role: room.Tutor}, {ID: "pupil"}}})
		if err == nil {
			tutorToken, err = node.Token(ctx, id, "tutor", 0)
		}
		if err == nil {
			c.pupilToken, err = node.Token(ctx, id, "pupil", 0)
		}
		return err
	})
	if err != nil {
		return c, err
	}
	c.tutor, err = client.Join(ctx, client.Config{URLs: tutorToken.URLs, Token: tutorToken.Token, TLS: target.tls, Audio: true})
	if err != nil {
		return c, fmt.Errorf("the tutor's join: %w", err)
	}
	go c.speak()
	if c.pupil, err = c.joinPupil(ctx); err != nil {
		return c, fmt.Errorf("the pupil's join: %w", err)
	}
	return c, c.awaitAudio(ctx)
}

func (c *call) joinPupil(ctx context.Context) (*client.Client, error) {
	return client.Join(ctx, client.Config{
		URLs: c.pupilToken.URLs, Token: c.pupilToken.Token, TLS: c.target.tls,
		OnPacket: c.hear,
	})
}

func (c *call) hear(p *client.Packet) {
	n, last := binary.BigEndian.Uint32(p.Payload), c.heard.Load()
	if n > last && last > 0 {
		c.longestGap.Store(max(c.longestGap.Load(), n-last-1))
	}
	c.heard.Store(max(last, n))
}

func (c *call) speak() {
	ticker := time.NewTicker(audioInterval)
	defer ticker.Stop()
	for {
		select {
		case <-c.tutor.Done():
			return
		case <-ticker.C:
			n := c.spoken.Add(1)
			_ = c.tutor.WriteAudio(n*960, 30, binary.BigEndian.AppendUint32(nil, n)) // fails only if too long
		}
	}
}

// awaitAudio returns once the pupil hears something that was not spoken yet.
func (c *call) awaitAudio(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for before := c.spoken.Load(); c.heard.Load() <= before; {
		if !wait.Sleep(ctx, audioInterval) {
			return fmt.Errorf("%s: no audio; the tutor is %v, and the pupil %v: %w",
				c.id, c.tutor.Status(), c.pupil.Status(), errors.Join(ctx.Err(), c.tutor.Err(), c.pupil.Err()))
		}
	}
	return nil
}

// removePupil checks that the pupil hears nothing spoken after the
// acknowledgement, also when they are added again and try their old token.
func (c *call) removePupil(ctx context.Context) error {
	err := c.target.insist(ctx, func(ctx context.Context, node *api.Client) error { return node.RemoveMember(ctx, c.id, "pupil") })
	if err != nil {
		return fmt.Errorf("%s: the removal was never acknowledged: %w", c.id, err)
	}
	acknowledged := c.spoken.Load()
	err = c.target.insist(ctx, func(ctx context.Context, node *api.Client) error {
		_, err := node.PutMember(ctx, c.id, api.Member{ID: "pupil"})
		return err
	})
	wait.Sleep(ctx, 10*audioInterval)
	attempt, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if again, refusal := c.joinPupil(attempt); refusal == nil {
		again.Close()
		err = errors.Join(err, fmt.Errorf("%s: the removed pupil joined on the old token", c.id))
	}
	if heard := c.heard.Load(); heard > acknowledged {
		err = errors.Join(err, fmt.Errorf("%s: removed by packet %d, the pupil heard packet %d", c.id, acknowledged, heard))
	}
	return err
}

func (c *call) end() {
	for _, person := range []*client.Client{c.tutor, c.pupil} {
		if person != nil {
			person.Close()
		}
	}
}
