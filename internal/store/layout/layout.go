// Package layout names the store's keys, for those who write them and for the check of a disk.
package layout

import (
	"fmt"
	"hash/crc32"
	"strings"
)

// A relay watches its own part of Assigned, which holds copies of its rooms, so its cost does not grow with the cluster.
const (
	root      = "brightrelay/"
	Rooms     = root + "rooms/"     // + room
	Handovers = root + "handovers/" // + room; a takeover that lost its compare-and-swap
	Calls     = root + "calls/"     // + room, while that is missing
	Assigned  = root + "assigned/"  // + relay + "/" + room
	Relays    = root + "relays/"    // + relay
	Receipts  = root + "receipts/"  // + revision + "/" + random
	fences    = root + "fences/"    // + hash
	Epoch     = root + "epoch"
	// Successions holds each pair's latest. LastSuccession is written with every one, and so is a Notice among some relays' copies.
	Successions    = root + "successions/" // + owner + "/" + heir
	LastSuccession = root + "successions-last"
	Notice         = "!" // in place of a room
	// Attendance holds the lessons before a room's last, and Backlog the events that no room's owner will deliver.
	Attendance = root + "attendance/" // + room + "/" + page
	Backlog    = root + "backlog/"    // + first event's number + "/" + outbox
	// Remains holds the last visits of a deleted room, of which some relay may have heard more.
	Remains = root + "remains/" // + room + "/" + identity + "/" + time
	// Takes holds the ends of recordings that have yet to be announced, and Archives the archives that have been used.
	Takes    = root + "takes/"    // + start + "/" + room
	Archives = root + "archives/" // + hash + "/" + use
	// Erasures holds those of reports, for as long as a relay that was away may have one.
	Erasures = root + "erasures/" // + time + "/" + room
	// Books holds the spans in which each process heard its members, until a finished visit covers them.
	Books = root + "books/" // + relay + "/" + process
	// Heartbeats shows how far the store has seen each relay's book.
	Heartbeats = root + "heartbeats/" // + relay
	// ArchiveIDs names the one archive of reports, and the one of recordings.
	ArchiveIDs = root + "archive/" // + kind
	// Jobs holds the erasures, which LastJob numbers. Holders are the disks and archives that must apply them.
	Jobs    = root + "jobs/" // + number
	LastJob = root + "jobs-last"
	// DraftKey encrypts the reports that relays have yet to write.
	DraftKey = root + "draft-key"
	Holders  = root + "holders/" // + ID
	// Spools says when each was last among the holders, so that its marker in an archive does not pass for lost history.
	Spools = root + "spools/" // + ID
	// LeftOut holds the waits that restores have begun, for the relays of earlier stores.
	LeftOut = root + "left-out"
	// Versions has each cluster version that a relay's entry has had. None is ever deleted.
	Versions = root + "versions/" // + version
	// Ages says how long the store has run since some of its revisions.
	Ages = root + "ages"
	// Pulse says when a node of release 0.6 last ran a lesson. It is only read.
	Pulse = root + "pulse"
	// BackupMarks shows which backups are of this store's past.
	BackupMarks = root + "backup-marks"
	// Label is written once, before a node makes any other call.
	Label = root + "identity"
	// Sweep is first written in a store's first minutes, and never deleted.
	Sweep = root + "sweep"
	// Barrier is written where only the write itself matters.
	Barrier = root + "barrier"
)

// FenceOf names the key that stands in for another while that is missing. A missing
// key has no revision, so a late write could not tell that it has come and gone.
// Keys share fences, which bounds their number and costs only a rare retry.
func FenceOf(key string) string {
	const count = 1 << 14 // part of the stored format
	return fmt.Sprintf("%s%04x", fences, crc32.ChecksumIEEE([]byte(key))%count)
}

// IsNotice reports whether a key among a relay's copies is that of a succession's notice.
func IsNotice(key []byte) bool { return strings.HasSuffix(string(key), "/"+Notice) }

// IsMark reports whether a key is written with no value, and so with no checksum.
func IsMark(key string) bool {
	return key == Sweep || key == Barrier || strings.HasPrefix(key, Receipts) || strings.HasPrefix(key, fences)
}

// WrittenWithDeletionOf returns a key that is put or deleted by every transaction that deletes the given one, or "".
// A disk that shows otherwise counts as damaged, so every release must keep to this.
func WrittenWithDeletionOf(key string) string {
	switch {
	case strings.HasPrefix(key, Rooms), strings.HasPrefix(key, Relays):
		return FenceOf(key)
	case strings.HasPrefix(key, Assigned), strings.HasPrefix(key, Handovers):
		return Rooms + key[strings.LastIndexByte(key, '/')+1:]
	}
	return ""
}
