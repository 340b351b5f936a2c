package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
)

type membersCommand struct {
	Admin admin `embed:""`

	Add    membersAdd    `cmd:"" help:"Add a member, or change what the flags name."`
	Allow  membersAllow  `cmd:"" help:"Say what a member may publish."`
	Admit  membersAdmit  `cmd:"" help:"Let in a member who waits."`
	Remove membersRemove `cmd:"" help:"End a member's media and void their tokens."`
	Token  membersToken  `cmd:"" help:"Make a token, and a link to the classroom page."`
}

type memberArgs struct {
	roomArg
	Member string `arg:"" help:"The member's ID."`
}

type membersAdd struct {
	memberArgs
	Name       *string     `help:"The name that others see."`
	Role       *room.Role  `enum:"tutor,student,observer,assistant" help:"One of tutor, student, observer and assistant. A new member is a student. A change to a tutor needs it."`
	MayPublish *sourceList `placeholder:"SOURCES" help:"Some of microphone,camera,screen, or none. A new member may publish all three."`
	Waiting    *bool       `negatable:"" help:"Keep them in the waiting room."`
}

func (m membersAdd) Run(parent *membersCommand) error {
	return askAndShow(&parent.Admin, func(ctx context.Context, c *api.Client) (api.Member, error) {
		role := *cmp.Or(m.Role, new(room.Role))
		return c.PutMember(ctx, m.Room, api.Member{
			ID: m.Member, Name: *cmp.Or(m.Name, new("")), ClearName: m.Name != nil, Role: role, MayPublish: m.MayPublish.sources(), Waiting: m.Waiting,
		})
	}, printMember)
}

// sourceList has commas between its sources, or is "none". The API checks the names.
type sourceList string

func (l *sourceList) sources() []track.Source {
	if l == nil {
		return nil
	}
	list := []track.Source{}
	if text := strings.TrimSpace(string(*l)); text != "" && text != "none" {
		for name := range strings.SplitSeq(text, ",") {
			list = append(list, track.Source(strings.TrimSpace(name)))
		}
	}
	return list
}

type membersAllow struct {
	memberArgs
	Sources sourceList `arg:"" help:"Some of microphone,camera,screen, or none."`
}

func (m membersAllow) Run(parent *membersCommand) error {
	return m.setPermissions(parent, api.Permissions{MayPublish: m.Sources.sources()})
}

type membersAdmit struct{ memberArgs }

func (m membersAdmit) Run(parent *membersCommand) error {
	return m.setPermissions(parent, api.Permissions{Waiting: new(false)})
}

func (m memberArgs) setPermissions(parent *membersCommand, change api.Permissions) error {
	return askAndShow(&parent.Admin, func(ctx context.Context, c *api.Client) (api.Member, error) {
		return c.SetPermissions(ctx, m.Room, m.Member, change)
	}, printMember)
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

func printMember(w io.Writer, m api.Member) { printMembers(w, m) }

func printMembers(w io.Writer, members ...api.Member) {
	fmt.Fprintln(w, "MEMBER\tROLE\tNAME\tMAY PUBLISH\tWAITING")
	for _, m := range members {
		if m.MayPublish == nil { // the cluster's version has no permissions
			m.MayPublish = track.Sources
		}
		fmt.Fprintf(w, "%s\t%s\t%q\t%s\t%t\n", m.ID, m.Role, m.Name, track.NewLayout(m.MayPublish...), m.Waiting != nil && *m.Waiting)
	}
}
