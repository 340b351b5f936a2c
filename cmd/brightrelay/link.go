package main

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/platform/pki"
)

type linkRecording struct {
	Admin  admin         `embed:""`
	Lesson string        `arg:"" help:"Its ID, as events name it."`
	Member *string       `placeholder:"ID" help:"Keep only this member's time, and show and play only them and the tutors."`
	TTL    time.Duration `default:"24h" help:"How long the link lasts."`
}

// Run takes its key from recordings.key, unless --api-key gives a line of that.
func (c *linkRecording) Run() error {
	if c.TTL < time.Second {
		return fmt.Errorf("--ttl must be at least %v", time.Second)
	}
	if c.Admin.APIKey == "" && c.Admin.Keys != "" {
		keys, err := pki.ReadSecrets(filepath.Join(c.Admin.Keys, pki.RecordingsKeyFile))
		if err != nil {
			return fmt.Errorf("--keys: %w", err)
		}
		c.Admin.APIKey = keys[0]
	}
	return askAndShow(&c.Admin, func(ctx context.Context, api *apiclient.Client) (apiclient.Link, error) {
		return api.Link(ctx, c.Lesson, apiclient.LinkRequest{TTLSeconds: int64(c.TTL.Seconds()), Member: c.Member})
	}, func(w io.Writer, link apiclient.Link) {
		fmt.Fprintf(w, "state\t%s\nurl\t%s\nexpires\t%s\n", link.State, link.URL, link.Expires.Format(time.RFC3339))
	})
}
