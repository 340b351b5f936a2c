package main

import (
	"context"
	"fmt"
	"io"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
)

type holdersCommand struct {
	Admin admin `embed:""`

	List   holdersList   `cmd:"" help:"List the disks and archives that must confirm each erasure."`
	Forget holdersForget `cmd:"" help:"Declare that one is wiped or gone for good, so that no erasure waits for it."`
}

type holdersList struct{}

func (holdersList) Run(parent *holdersCommand) error {
	return askAndShow(&parent.Admin, func(ctx context.Context, c *apiclient.Client) (apiclient.HolderList, error) { return c.Holders(ctx) },
		func(w io.Writer, list apiclient.HolderList) {
			fmt.Fprintln(w, "ID\tKIND\tHOST\tPLACE\tAPPLIED\tFAILURE")
			for _, h := range list.Holders {
				fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%d\t%s\n", h.ID, h.Kind, h.Host, h.Place, h.Cursor, h.Failure)
			}
		})
}

type holdersForget struct {
	ID string `arg:"" help:"As 'holders list' or a pending erasure gives it."`
}

func (c holdersForget) Run(parent *holdersCommand) error {
	return order(&parent.Admin, func(ctx context.Context, api *apiclient.Client) error { return api.ForgetHolder(ctx, c.ID, "") },
		fmt.Sprintf("No erasure waits for %s. No file was removed. If it is still in use, it lists itself again.", c.ID))
}
