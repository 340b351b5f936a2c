// Play simulates the scenario on its standard input, and prints the report as JSON.
package main

import (
	"encoding/json"
	"io"
	"log"
	"os"

	"github.com/brightbay/brightrelay/internal/lab/scenario"
	"github.com/brightbay/brightrelay/internal/lab/sim"
)

func main() {
	file, err := io.ReadAll(os.Stdin)
	check(err)
	s, err := scenario.Parse(file)
	check(err)
	result, err := sim.Run(s, sim.Options{})
	check(err)
	check(json.NewEncoder(os.Stdout).Encode(result.Report))
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
