package main

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/brightbay/brightrelay/internal/node/dev"
)

type devCommand struct {
	Port uint16 `default:"7400" help:"The loopback port of the link. 0 takes a free one."`
	// Link shows repair at work, and makes the picture worse for it. Set it to try a page under loss: journal/switches.md.
	Link  string `placeholder:"NAME" help:"Put each member behind an emulated link, whether their token is from the page or from dev's API: clean, wifi2, wifi8 or mobile15."`
	Trace string `placeholder:"FILE" help:"Give each member's emulated link the rates of this trace, over and over."`
	JSON  bool   `help:"Print the link, the API key and the nodes as one line of JSON."`

	WebhookURL string `env:"BRIGHTRELAY_WEBHOOK_URL" help:"Post events here. The key that signs them is printed."`
	Archive    string `env:"BRIGHTRELAY_ARCHIVE" placeholder:"PLACE" help:"A directory or bucket for recordings. Default: a temporary directory, which goes at the end."`
}

func (c *devCommand) Run() error {
	return dev.Run(untilSignal(), dev.Config{Port: c.Port, Link: c.Link, Trace: c.Trace, WebhookURL: c.WebhookURL, Archive: c.Archive}, func(info dev.Info) {
		if c.JSON {
			_ = json.NewEncoder(os.Stdout).Encode(info)
			return
		}
		fmt.Printf("Open this link in two to eight tabs:\n\n  %s\n\n", info.Link)
		fmt.Printf("Operator's page  %s/operator\nAPI              %s\nAPI key          %s\nLogs and keys    %s\n\n", info.API, info.API, info.APIKey, info.Dir)
		if c.WebhookURL != "" {
			fmt.Printf("Webhook key      %s\n\n", info.WebhookKey)
		}
		for _, node := range info.Nodes {
			fmt.Printf("Node %s  %s  pid %d\n", node.ID, node.URL, node.PID)
		}
		fmt.Printf("Recorder %s  pid %d\n", info.Archive, info.RecorderPID)
		fmt.Printf("Gateway  %s  pid %d\n", info.Gateway, info.GatewayPID)
		fmt.Println("\nKill a node to see its lesson move; it starts again after 5 s. Ctrl-C stops everything.")
	})
}
