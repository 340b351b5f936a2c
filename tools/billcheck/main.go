// Billcheck judges the webhooks of a run of the peak against the times that its load generators kept.
//
//	go run ./tools/billcheck DIR
//
// DIR holds every machine's part-N.json and the sink's events.gz, in any folders. It exits with 1 if a bill is wrong.
package main

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"strings"

	"github.com/brightbay/brightrelay/internal/lab/bench"
)

func main() {
	if log.SetFlags(0); len(os.Args) != 2 {
		log.Fatal("usage: billcheck DIR")
	}
	people, deliveries, err := load(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	if len(people) == 0 || len(deliveries) == 0 {
		log.Fatalf("%s has %d people and %d webhooks, and both are needed", os.Args[1], len(people), len(deliveries))
	}
	v := judge(people, deliveries)
	if fmt.Print(v); len(v.wrong) > 0 {
		os.Exit(1)
	}
}

func load(dir string) (people []bench.Presence, deliveries []delivery, err error) {
	err = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		switch name := filepath.Base(path); {
		case err != nil:
		case name == "events.gz":
			deliveries, err = loadDeliveries(path)
		case strings.HasPrefix(name, "part-"):
			var part *bench.Part
			if part, err = bench.LoadPart(path); err == nil {
				people = append(people, part.Presences...)
			}
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		return nil
	})
	return people, deliveries, err
}

func loadDeliveries(path string) (all []delivery, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	unzipped, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	for lines := json.NewDecoder(unzipped); lines.More(); {
		var d delivery
		if err := lines.Decode(&d); err != nil {
			return nil, err
		}
		all = append(all, d)
	}
	return all, nil
}
