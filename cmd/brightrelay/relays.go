package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/compat"
)

type relaysCommand struct {
	Admin admin `embed:""`

	List    relaysList    `cmd:"" help:"List the relays and their load."`
	Drain   relaysDrain   `cmd:"" help:"Start moving a relay's rooms to others."`
	Undrain relaysUndrain `cmd:"" help:"Let a relay take rooms again."`
	Forget  relaysForget  `cmd:"" help:"Declare a stopped relay gone for good."`

	RaiseVersion relaysRaiseVersion `cmd:"" help:"Switch on new features after an upgrade. There is no roll back afterwards."`
}

type relayArg struct {
	Relay string `arg:"" help:"The relay's name."`
}

type relaysList struct{}

func (relaysList) Run(parent *relaysCommand) error {
	return askAndShow(&parent.Admin, func(ctx context.Context, c *api.Client) (api.RelayList, error) {
		return c.RelayList(ctx)
	}, printRelays)
}

type relaysDrain struct{ relayArg }

func (r relaysDrain) Run(parent *relaysCommand) error {
	return order(&parent.Admin, func(ctx context.Context, c *api.Client) error {
		return c.Drain(ctx, r.Relay, true)
	}, r.Relay+" is draining; `relays list` shows the rooms that it has left")
}

type relaysUndrain struct{ relayArg }

func (r relaysUndrain) Run(parent *relaysCommand) error {
	return order(&parent.Admin, func(ctx context.Context, c *api.Client) error {
		return c.Drain(ctx, r.Relay, false)
	}, r.Relay+" takes rooms")
}

type relaysRaiseVersion struct {
	To int `arg:"" name:"version" help:"The cluster version, as relays list offers it."`
}

func (r relaysRaiseVersion) Run(parent *relaysCommand) error {
	return order(&parent.Admin, func(ctx context.Context, c *api.Client) error {
		return c.RaiseVersion(ctx, compat.Version(r.To))
	}, fmt.Sprint("the cluster has version ", r.To))
}

type relaysForget struct {
	relayArg
	Started string `placeholder:"TIME" help:"The process that has ended, as a pending change or the list of relays names it. It is needed if a room waits for the relay."`
}

// Run makes one try, since the repeat of one that has succeeded may say that there is no such relay.
func (r relaysForget) Run(parent *relaysCommand) error {
	parent.Admin.Wait = 0
	return order(&parent.Admin, func(ctx context.Context, c *api.Client) error {
		if r.Started == "" {
			return c.ForgetRelay(ctx, r.Relay)
		}
		return c.ForgetProcess(ctx, r.Relay, r.Started)
	}, r.Relay+" is forgotten")
}

func printRelays(w io.Writer, list api.RelayList) {
	fmt.Fprintln(w, "RELAY\tSTATE\tZONE\tROOMS\tSTANDBY\tPEOPLE\tSTREAMS\tRESERVED\tURL\tSTARTED")
	for _, r := range list.Relays {
		state, isOut := "up", slices.Contains(list.StoreMembersOut, r.Name)
		switch {
		case !r.Alive:
			state = "down"
		case r.Unfit != "":
			state = "unfit"
		case r.Draining:
			state = "draining"
		case isOut:
			state = "out of the store"
		}
		if isOut && r.Alive && (r.Unfit != "" || r.Draining) {
			state += ", out of the store"
		}
		if r.StoreLeader {
			state += ", store leader"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%d\t%d\t%d\t%d/%d\t%d/%d\t%s\t%s\n",
			r.Name, state, cmp.Or(store.Relay{Region: r.Region, Zone: r.Zone}.Site(), "-"), r.Rooms, r.StandbyRooms, r.People, r.Streams, r.Capacity, r.Reserved, r.Limit, r.URL, api.ProcessName(r.Started))
	}
	for _, name := range list.StoreMembersOut {
		if !slices.ContainsFunc(list.Relays, func(r api.Relay) bool { return r.Name == name }) {
			fmt.Fprintf(w, "%s\tmissing store member\t-\t-\t-\t-\t-\t-\t-\t-\n", name)
		}
	}
	for _, r := range list.Relays {
		if r.Unfit != "" {
			fmt.Fprintf(w, "%s takes no lessons: %s\n", r.Name, r.Unfit)
		}
		if r.RoomsWithoutStandby > 0 {
			fmt.Fprintf(w, "%s runs lessons without a standby: %d\n", r.Name, r.RoomsWithoutStandby)
		}
	}
	if list.StoreMajorityZone != "" {
		fmt.Fprintf(w, "zone %s holds most of the store's members, so no lesson would fail over if it were lost\n", list.StoreMajorityZone)
	}
	for _, wait := range list.Waits {
		fmt.Fprintf(w, "every change is pending since a restore: %s\n", api.ForgetAdvice(wait, ""))
	}
	printVersion(w, list)
	if list.Stale {
		fmt.Fprintln(w, "the store has not confirmed this list, so it may be out of date: ask another node")
	}
}

// printVersion also says how far an upgrade has come.
func printVersion(w io.Writer, list api.RelayList) {
	if list.Version == 0 {
		return
	}
	newest, older := list.Version, []string{}
	for _, r := range list.Relays {
		newest = max(newest, r.NewestVersion)
	}
	for _, r := range list.Relays {
		if r.NewestVersion < newest {
			older = append(older, r.Name)
		}
	}
	fmt.Fprint(w, "cluster version ", list.Version)
	if len(older) > 0 {
		fmt.Fprintf(w, "; still to upgrade to %d: %s", newest, strings.Join(older, ", "))
	} else if newest > list.Version {
		fmt.Fprintf(w, "; once you need no roll back, run: brightrelay relays raise-version %d", newest)
	}
	fmt.Fprintln(w)
}
