package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/store/room"
)

type membersCommand struct {
	Admin admin `embed:""`

	Add    membersAdd    `cmd:"" help:"Add a member, or replace their name and role."`
	Remove membersRemove `cmd:"" help:"End a member's media and void their tokens."`
	Token  membersToken  `cmd:"" help:"Make a token, and a link to the classroom page."`
}

type memberArgs struct {
	roomArg
	Member string `arg:"" help:"The member's ID."`
}

type membersAdd struct {
	memberArgs
	Name string    `help:"The name that others see."`
	Role room.Role `enum:"tutor,student" default:"student" help:"A tutor's video is the last to be paused."`
}

func (m membersAdd) Run(parent *membersCommand) error {
	return askAndShow(&parent.Admin, func(ctx context.Context, c *api.Client) (api.Member, error) {
		return c.PutMember(ctx, m.Room, api.Member{ID: m.Member, Name: m.Name, Role: m.Role})
	}, func(w io.Writer, added api.Member) { printMembers(w, added) })
}

type membersRemove struct{ memberArgs }

func (m membersRemove) Run(parent *membersCommand) error {
	return order(&parent.Admin, func(ctx context.Context, c *api.Client) error {
		return c.RemoveMember(ctx, m.Room, m.Member)
	}, m.Member+" is not in "+m.Room)
}

type membersToken struct {
	memberArgs
	TTL *time.Duration `help:"How long the token lasts. The default is 6h."`
}

// Validate is kong's hook. The client would take zero for the default.
func (m membersToken) Validate() error {
	if m.TTL != nil && *m.TTL <= 0 {
		return errors.New("--ttl must be above zero")
	}
	return nil
}

func (m membersToken) Run(parent *membersCommand) error {
	ttl := *cmp.Or(m.TTL, new(time.Duration))
	return askAndShow(&parent.Admin, func(ctx context.Context, c *api.Client) (api.Token, error) {
		return c.Token(ctx, m.Room, m.Member, ttl)
	}, func(w io.Writer, t api.Token) {
		fmt.Fprintf(w, "token\t%s\nexpires\t%s\n", t.Token, t.Expires.Format(time.RFC3339))
		if len(t.URLs) > 0 {
			fmt.Fprintf(w, "link\t%s\n", classroomLink(t))
		}
	})
}

// classroomLink names every node of the token, so that a page which has loaded
// can join though the node that served it has died.
func classroomLink(t api.Token) string {
	return t.URLs[0] + "/#" + url.Values{"token": {t.Token}, "url": t.URLs}.Encode()
}

func printMembers(w io.Writer, members ...api.Member) {
	fmt.Fprintln(w, "MEMBER\tROLE\tNAME")
	for _, m := range members {
		fmt.Fprintf(w, "%s\t%s\t%q\n", m.ID, m.Role, m.Name)
	}
}
