package harness

import (
	"context"
	"fmt"
	"os"
	"os/exec"
)

// Command runs the program as the cluster's operator would, and returns what it prints.
func (c *Cluster) Command(ctx context.Context, args ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, c.config.Binary, args...)
	command.Env = append(os.Environ(), "BRIGHTRELAY_URL="+c.URLs()[0], "BRIGHTRELAY_KEYS="+c.Keys.Path(""))
	output, err := command.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%v: %w: %.500s", args, err, output)
	}
	return output, err
}
