// Package edgecases holds only tests: inputs that have broken other relays, played
// against the media core through its public API.
package edgecases
