package main

import (
	"fmt"

	"github.com/brightbay/brightrelay/internal/pki"
)

type keysCommand struct {
	Dir            string   `arg:"" type:"path" help:"The key directory."`
	Host           []string `xor:"action" placeholder:"NAME" help:"Also make an HTTPS certificate for these names or IP addresses, signed by the cluster's own authority."`
	RotateTokenKey bool     `xor:"action" help:"Make no new directory, but move this one on to its next token key."`
}

func (c *keysCommand) Run() error {
	if c.RotateTokenKey {
		if err := pki.RotateTokenKey(c.Dir); err != nil {
			return err
		}
		fmt.Printf("Rotated. Copy %s to every node and restart each, before you rotate again.\n", pki.TokenKeyFile)
		return nil
	}
	keys, err := pki.Generate(c.Dir, c.Host...)
	if err != nil {
		return err
	}
	fmt.Printf("Made %s. Copy it to every node, and keep it secret.\n", c.Dir)
	fmt.Printf("Your application needs only %s.\n", keys.Path(pki.APIKeyFile))
	return nil
}
