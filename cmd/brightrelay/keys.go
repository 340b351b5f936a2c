package main

import (
	"fmt"

	"github.com/brightbay/brightrelay/internal/platform/pki"
)

type keysCommand struct {
	Dir            string   `arg:"" type:"path" help:"The key directory."`
	Host           []string `xor:"action" placeholder:"NAME" help:"Also make an HTTPS certificate for these names or IP addresses, signed by the cluster's own authority."`
	RotateTokenKey bool     `xor:"action" help:"Make no new directory, but move this one on to its next token key."`
	AddMissing     bool     `xor:"action" help:"Make no new directory, but add the files that this one lacks, such as the read-only API key."`
}

func (c *keysCommand) Run() error {
	if c.RotateTokenKey {
		if err := pki.RotateTokenKey(c.Dir); err != nil {
			return err
		}
		fmt.Printf("Rotated. Copy %s to every node and restart each, before you rotate again.\n", pki.TokenKeyFile)
		return nil
	}
	if c.AddMissing {
		added, err := pki.AddMissing(c.Dir)
		for _, name := range added {
			fmt.Printf("Added %s. Copy it to every node, and restart each.\n", name)
		}
		if err == nil && added == nil {
			fmt.Println("Nothing is missing.")
		}
		return err
	}
	keys, err := pki.Generate(c.Dir, c.Host...)
	if err != nil {
		return err
	}
	fmt.Printf("Made %s. Copy it to every node, and keep it secret.\n", c.Dir)
	fmt.Printf("Your application needs only %s, and support staff only %s.\n", keys.Path(pki.APIKeyFile), keys.Path(pki.ReadOnlyKeyFile))
	return nil
}
