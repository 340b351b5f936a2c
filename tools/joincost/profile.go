package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/harness"
)

// saveProfiles profiles a relay's CPU from now on, and then saves what it has allocated.
func saveProfiles(ctx context.Context, node *harness.Node, seconds int) error {
	if err := saveProfile(ctx, node, fmt.Sprint("profile?seconds=", seconds), ".cpu"); err != nil {
		return err
	}
	return saveProfile(ctx, node, "allocs?gc=1", ".allocs")
}

func saveProfile(ctx context.Context, node *harness.Node, kind, suffix string) error {
	profile, err := get(ctx, node, "/debug/pprof/"+kind)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(*profiles, node.Name+suffix), profile, 0o644)
}

func get(ctx context.Context, node *harness.Node, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.URL+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+node.API().Key)
	response, err := node.API().HTTP.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

func saveOwnProfile(seconds int) error {
	file, err := os.Create(filepath.Join(*profiles, "clients.cpu"))
	if err != nil {
		return err
	}
	defer file.Close()
	if err := pprof.StartCPUProfile(file); err != nil {
		return err
	}
	defer pprof.StopCPUProfile()
	time.Sleep(time.Duration(seconds) * time.Second)
	return nil
}
