package store

import (
	"hash/crc32"
)

// turnCount is far above the changes in flight, so that rooms seldom share a turn.
const turnCount = 4096

// turns lets one node's changes of a room go one at a time. Its people join all at
// once, and each swap that lost to another would cost a write and a read in vain.
type turns []chan struct{}

func newTurns() turns {
	t := make(turns, turnCount)
	for i := range t {
		t[i] = make(chan struct{}, 1)
	}
	return t
}

func (t turns) of(id string) chan struct{} { return t[crc32.ChecksumIEEE([]byte(id))%turnCount] }
