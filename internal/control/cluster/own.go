package cluster

import (
	"encoding/json"
	"os"
	"path/filepath"
)

func readOwn[T any](dir, name string) (value T) {
	if dir != "" {
		text, _ := os.ReadFile(filepath.Join(dir, name))
		_ = json.Unmarshal(text, &value) // most nodes have none
	}
	return value
}
