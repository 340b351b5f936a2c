package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"

	"github.com/brightbay/brightrelay/internal/lab/harness"
)

// saveProfile profiles a relay's CPU from now on.
func saveProfile(ctx context.Context, node *harness.Node, seconds int) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprint(node.URL, "/debug/pprof/profile?seconds=", seconds), nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+node.API().Key)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	profile, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(*profiles, node.Name+".pprof"), profile, 0o644)
}
