// Package disk reads the files of a member of the store: etcd's log, and its bbolt database.
// It checks them for damage, says which store they belong to, and salvages what is left of a damaged disk.
package disk
